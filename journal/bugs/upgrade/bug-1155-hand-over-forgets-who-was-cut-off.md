# Bug 1155: a hand-over forgot who was cut off

**Who found it.** A tester of this round's fixes.

**How it showed.** Bug 928 showed if an upgrade fell into the outage.

**The cause.** The hand-over format lacked the outages.

**The fix.** The seal lists them, and every node of the new cluster adopts them. A shadow counts no peer as returned, as its mirrors are established also for peers that are away.

**The test.** The case `hand_over_forgets_who_was_cut_off`, and `an_outage_passes_to_another_cluster`.

**The cost.** Two new fields, which 0.2.0 skips, and two more calls between threads in the pause.
