# Bug 2740: under `routed`, live peers' BFD fails when all uplinks bounce at once

It cost sessions, and no route was wrong. 4833e38c has it too.

**Who found it.** [The outside check](../../check-of-0.3.md). The case of bug 616 failed twice on busy cores, at its first fault, which pauses all nodes for 0.4 s.

**How it shows.** The pause is longer than the uplinks' BFD allows, so every router drops the service address. The nodes call again 0.25 s after they wake.
Peers at 100 ms × 3 are declared dead about 0.1 s after that, and get the Cease "BFD is down".

**The cause,** from the code and the logs. A node's self-test sends probes to its own address, which the fabric routes whether or not its uplink is up. `run_self_test` does not look at the uplinks.
So all nodes vouch for a time in which no peer's packet could arrive. No role changes either, so the roll call has no settling time. On idle cores and with no delay the route returns just in time.

**The fix.** A node whose route drops while the map wants it announced vouches for nothing until the route has been back for `CONVERGENCE` (`ingress/anycast/mod.rs`).
That ends after 4 s at the latest, or when the node loses its role, so one broken uplink cannot keep dead peers alive.

**The cost.** A peer that dies while any node's uplink bounces is found 1 to 4 s later.

**The case.** `RACKS=3 bfd_promises.py bounces` puts the routers 20 ms away. At the first pause 8 of 12 peers lost their sessions, in one run with each release. With the fix all six pauses passed, in one run.
