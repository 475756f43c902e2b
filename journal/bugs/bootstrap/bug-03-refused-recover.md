# Bug 3: a refused `cluster recover` founded a cluster

**How it showed.** One survivor still heard a named node, and refused. The node that had been asked founded a cluster all the same, and after the heal
there were two (`refused_recover_founds`).

**Cause.** That node gave the named ones up before it asked the others, and nothing took that back. A survivor that did not answer counted as
agreeing.

**Fix.** Every survivor that is heard is first asked, which changes nothing, and must agree. Only then are they told. Each waits 3 s and checks once
more before it gives anything up, so that the order can be withdrawn if one refuses after all. It is also withdrawn if no cluster forms. The work goes
on if the operator hangs up half-way.

**Test.** `a_recovery_that_a_survivor_refuses_was_ordered_nowhere` in `stratus/src/api/tests.rs` shows the order of the questions. `an_abandonment_that_is_withdrawn_leaves_nothing_behind` in `cluster/tests/faults/durability.rs`
shows the withdrawal.

**Cost.** A recovery takes 3 s longer. There are two new questions between nodes.

**Wrong guesses.** Undoing alone is not enough: a node that has started afresh has already dropped its sessions.

**A second reader** added the first test, and saw it fail without the first question. A withdrawal can be lost, if a survivor that has just agreed is cut off
between the order and its withdrawal. That is [bug 105](bug-105-founding-after-a-failed-recover.md).
See also [bug 88](../changes/bug-88-recover-half-way.md).
