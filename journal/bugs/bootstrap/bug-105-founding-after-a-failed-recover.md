# Bug 105: a cluster was founded after `cluster recover` had failed

**How it showed.** Two survivors of five agreed, and were then cut off from each other. The command failed, and its withdrawal was lost. After the heal the
other survivor founded a cluster. This was the doubt that [bug 3](bug-03-refused-recover.md) had left.

**Cause.** Every survivor was given the order to found, and any one of them sufficed. And a command that had founded a cluster, but did not see it settle,
gave the same error as one that had not.

**Fix.** Only the node that was asked founds. The others are only told to leave their old generation, so the one withdrawal that matters crosses no link.
Once that node has written a first state, others may carry it on, and nothing can take it back. The error then says that a cluster has been founded.

**Test.** `a_recovery_that_fails_founds_no_cluster_unless_it_says_so` in `stratus/src/api/tests.rs` cuts the link at six moments, with either node asked. It failed
before the fix.

**Cost.** The node that was asked waits for its turn, which is a second for each survivor with a lower id. If it cannot found, the command must be given to another.
A survivor that misses the withdrawal still drops its copies of the sessions, and the error names it. No message has changed its form.

**Wrong guess.** That no message can rule this out. That is so only while more than one node may act on the order.

**A second reader** saw the test fail with every survivor allowed to found, and ran 400 random recoveries on whole nodes, in clusters of two to six. They had a change half-way, a second operator, and a cut,
restart, full disk or loss of power during the command. No rival formed. The fix had one hole: a node that had been removed, but still ran, took the order and told the others to make way, though it can found nothing.
It now refuses at once (`a_removed_node_refuses_a_recovery_that_it_could_not_found`). [Bug 129](bug-129-recover-with-a-survivor-behind.md) was found by reading.
