# Bug 180: a silent peer waited by its group's hold time, not the agreed one

**How it showed.** By reading, and then in the simulator, under `routed`. The groups had a hold time of 90 s, and the peers offered less. The near rack died, and the fabric brought their packets to a port that dropped them.
No rack was tried, and sessions ended. With the shorter time in the groups too, none did.

**Cause.** A peer whose way in has failed [accuses nobody](../ingress/bug-93-routed-port-deaf-to-peers.md) for a third of the hold time. That was read from the configuration, and was longer than the session had left.

**Fix.** The session reports the agreed hold time with its peer's silence.

**Test.** `a_deaf_port_that_a_death_brings_into_use_is_found_within_the_agreed_hold_time`.

**Cost.** None. The simulator's peers had always offered just their groups' hold time.

**A second reader** read the fix and ran its test. A node's death among silent peers ended no session in [the runs for bug 131](../ingress/bug-131-lone-peer-after-a-futile-trial.md#a-second-reader), where the two hold times were the same.
