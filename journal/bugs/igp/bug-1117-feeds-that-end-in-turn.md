# Bug 1117: producers that ended in turn left half an IGP

**Who found it.** A tester of real routers and connectors.

**How it showed.** Eight sessions of four areas ended within 4 s. Half of the PEs lost their routes until a feed returned.

**The cause.** Each area's loss was under a third, and was published.

**The fix.** The costs stay for 25 s if more than two routers (or [fewer](bug-1336-small-areas-leave-with-their-producers.md)) vanish, records and all, together with a peer whose routes had made the costs. Each such peer has its own deadline, and the wait ends sooner if the routers return.

**The test.** `feeds_that_end_in_turn_leave_half_an_igp.py`, and the cases of bugs 1257 and 1258.

**The cost.** A site that dies with all its producers sends the same bytes, so its next hops stay for those 25 s. For the same reason an area whose producers stay away for longer is still taken for dead.

**Wrong guesses.** Going back to the earlier topology once no producer was left revived routers that had really died (1161, 1164). The patch is `experiments/igp-guesses.patch`.
