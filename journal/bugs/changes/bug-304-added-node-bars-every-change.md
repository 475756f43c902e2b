# Bug 304: an accepted `node add` barred every further change

**Who found it.** A tester of the operator's commands.

**How it showed.** One node of three was dead, and a fourth was added that did not run yet. No change could then be made, nor the addition be undone.

**The cause.** Half of a new list may be in service, but a change needed the disks of more than half.

**The fix.** A forced removal does not wait for the disk of a removed node that has never started. So `node remove --force` and `cluster recover` undo the addition. All other changes, also a rollback, are refused as before.

**The test.** `an_addition_that_leaves_only_half_running_…`, and the case `added_node_bars_every_change`.

**The cost.** Only half of the old list has that removal. If the removed machine is started all the same, and another disk is lost with the power, the old list can form without it and what followed, and `show cluster` says that changes are missing.
No removal at exactly half can avoid that, which is why it must be forced.

**Wrong guesses.** To refuse such an addition. A cluster of two could then not be doubled, nor a dead node of three be replaced before it is removed.
Our first fix let half of the disks confirm any change, and a tester lost one with a single bad disk (the case `half_confirms_a_change`). The second let any file that removed the node do so (`removal_carries_a_change_on_half`).

**Why no other change can pass.** Any three of four nodes must form the cluster with the last confirmed change, although one of their disks is bad. A change on only two disks is lost if one of those is off and the other is the bad one.
So it must be refused, as when two of four have died. The case passes: the addition can be undone, and the next change is then made.
No promise is broken by that. [Deployment](../../../docs/operating.md#adding-a-node) says "If an addition leaves only half of the nodes in service, no change can be saved until one more runs", and names the way out.
