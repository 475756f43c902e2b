# Bug 743: 200 peers behind a long import policy wait over 10 s for their ACKs

Open. In `hand_over_behind_hidden_backup.py`, 160 to 200 peers each send 1,900 prefixes every 1.8 s, which a policy of 500 terms refuses. Three nodes and the peers share four cores.
In about the tenth round some peer's 8 KB are not acknowledged within the case's 10 s. That was so in two runs of two with 0.2, at a load average of 70 to 100 on 32 cores.
No prefix was withdrawn from the outside peer, which is what the case judges for [bug 210](bug-210-hand-over-behind-a-hidden-backup.md).

**The cause** is backpressure. In two further runs with longer waits, each node's session buffers grew from 2.5 to 20 MiB in nine rounds, and the waiting peers saw a closed window.
Most waits that were read ended after 6 to 8 s, and one had not after 30 s. [P3](../../docs/guarantees.md) allows an overloaded cluster to close windows, so no promise is broken.

**Not known** is whether 0.1, under which the case was listed as mended, keeps up on an equally busy machine, and why one wait was so long.

**Not chosen.** A rest of 3 s between rounds, in place of 1.5, is a lighter load.

**Test.** The case keeps its load and its limits, and is listed as open. It now reports the late ACK as a failure, where it used to stop with an assertion.
Its first six rounds are listed as well, so that bug 210, which showed in the second, still has a case that must pass.
