# Bug 411: a spare that waited outside made a short pause end every session

**Who found it.** A tester of the fix of bug 357.

**How it showed.** A spare with a bench's disk linked with two members of five, and stayed out. Two others were paused for 3 s. The first two started afresh, and founded the bench's cluster with it.

**The cause.** A member without a leader took any higher stamp for that of a successor.

**The fix.** There is no successor while a generation has a leader. So the stamp of a process that was already heard then shows none, unless it has since joined another generation.

**The test** is `nor_does_it_end_the_generation_of_…`, and the case `spare_ends_sessions_in_a_pause`.

**The cost.** None.

**A second fix.** A spare that started during the pause still ended every session. Any one disk may be foreign, so it now takes two such nodes, or one that is in another generation. One is enough only after the longest hold time, and 30 s at least
(`not_even_if_it_starts_just_then`, `one_disk_of_a_successor_…`, the case with `late`, and `joining_spare_ends_sessions_in_a_pause`, where the pause itself gave the spare a new incarnation). A member that has missed a whole generation, and hears only one sound disk of it, may wait that long before it helps to found the next.
