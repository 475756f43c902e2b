# Bug 218: a removed majority founded a rival

**Who found it.** A tester of disks and recovery.

**How it showed.** One change removed five nodes of seven, and the power failed when only the two others had saved it. Both groups founded a cluster.

**The cause.** That of [bug 216](bug-216-refusal-is-no-absence.md). But if the five start first, the two cannot tell them from removed nodes that lie, and must not wait for them.

**The fix.** No change may remove as many nodes as could found a cluster of the old list.

**The test.** `no_change_removes_as_many_nodes_…`, the model of lists, and the case `removed_majority_founds_a_rival`, also in `steps`.
The simulator's `shrink_and_grow` removed any number at once, which seed 732 now found refused. It demands that refusal, and then removes the same nodes in the largest steps that must be allowed.

**The cost.** Going from 7 nodes to 2, or from 16 to 7, takes two changes.
