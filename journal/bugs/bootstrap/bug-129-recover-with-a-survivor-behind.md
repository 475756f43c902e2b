# Bug 129: every survivor refused `cluster recover` if one had missed a change of the nodes

**How it showed.** By reading, and then in a test. n0 was cut off while n4 was removed, and then all but n0 and n1 were lost. If n4 was not named, n0 refused, as it heard nothing
from n4. If it was, n1 refused, as it had no such node. Only a restart of n0 would have helped.

**Cause.** Each survivor held the names against its own list of nodes. One that is still in its old generation learns a newer list only from a leader, and there is none.

**Fix.** A survivor that hears of a newer record checks only that no named node is running, and that nobody has a majority. The one with the newest record judges the rest.
The founder gets that record once it has started afresh, and founds by it, as before.

**Test.** `a_recovery_works_although_a_survivor_has_missed_a_change_of_the_nodes` in `stratus/src/api/tests.rs` failed before the fix. It has a removal and an addition, and checks that too few names are still refused.

**Cost.** None. A node that has missed an addition still does not take that name from an operator, and the runbook says to ask another.

**Wrong guesses.** None.

**A second reader** read the fix, with that of bug 105, and ran the cases of bugs 3, 88 and 90. No way to a rival or to a lost change was found. The check that is skipped only spares a futile order:
founding counts the founders again, by the newest record that is heard. If the only node with that record is one that the asked node's list lacks, nobody judges beforehand. The command may then
fail after the survivors have dropped their copies, and must be given again.
