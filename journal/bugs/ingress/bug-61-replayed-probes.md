# Bug 61: a flood of one recorded probe moved doors and sessions

**How it showed.** `testing/cases/replayed_probes.py`: healthy nodes were given faults.

**Cause.** The kernel knows a probe by a mark that never changed. Copies of one filled the probes' queue, the real ones were lost with them, and that counted as a broken way.

**Fix.** A node that gets 32 repeated or forged probes with its mark in one tick draws a new key, and with it a new mark. The kernel then drops the flood.
Until a second after the last such tick, the node judges no probe.

**Test.** `a_flood_of_one_recorded_probe_moves_nothing_and_hides_no_fault` in `node/src/steering/probes/tests.rs`.

**Cost.** A real fault is found a second later during such a flood. A stranger who sees every new probe can keep one node from judging at all; [silent peers](bug-33-door-deaf-to-peers.md) then still move its door.

**A second reader** read the kernel's filter: a probe without the present mark is dropped there, so only a stranger who sees probes can stop a node from judging.
