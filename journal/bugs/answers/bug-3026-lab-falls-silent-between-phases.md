# Bug 3026: the lab's PEs fell silent between two phases

**Mended.**

**Who found it.** A tester of VPNs.

**How it showed.** `services-large` lost 384 to 1,825 sessions in four runs of six. In the two that were traced, nearly all of those PEs had sent nothing for a hold time, so Stratus was right to end their sessions.

**The cause.** A thread prepared all of its PEs for the next phase in one go, for 6 to 9 s, and served none meanwhile.

**The fix.** It sends the KEEPALIVEs that are due after preparing each PE.

**The test.** `pes_send_keepalives_while_the_next_phase_is_prepared`.

**What is left.** The lab does not say so if its own PEs were silent for another reason.
