# Bug 413: one foreign disk can still outrank several sound ones

**Who found it.** A tester of the fix of bug 357.

**How it showed.** A bench's configuration came into force (1) when the bench was a pair, and the spare and its partner's namesake booted first; (2) by `cluster recover` with two sound disks of five;
(3) when the bench ran protocol 6, and three nodes of four returned; (4) when the cluster was upgraded from protocol 6 in that very start.

**The cause.** (1) A pair waited for no third disk. (2) An anchor took three disks of five. (3) A lineage with a gap yields only to a majority. (4) Disks without a lineage have no say.

**The fix** is of the first two. A pair does wait for a partner with a longer list if its own file has been given other nodes since its last save, as a spare's has. In a recovery an anchor takes half of the disks rounded down, which no founding misses.

**A second fix** is of (4), and needs no texts. That a lineage began with a gap is now a point, which all its descendants have and no whole lineage has. So disks of protocol 6 have an end, and can be an anchor.
They refute no record that was itself upgraded, so an upgrade waits no longer. The model's random stories now also begin with that release, or go back to it.

**The test** is `a_spare_from_a_pair_…`, `two_survivors_outnumber_…`, `disks_without_a_lineage_outnumber_…`, and the case `one_disk_still_outranks_several`, also with `pair` or `upgrade`. With `half` it is expected to fail.

**The cost.** A cluster of two stays down if one node has a draft with other nodes, and the other a foreign disk with a longer list.

**What is left** is a foreign record that has a gap itself. In (3) the two sound disks look just like one that was off during a way back to protocol 6 and one restored from before it, and the third disk then has the only copy of a confirmed change.
We let a gap yield to half of the disks, and `but_two_old_disks_of_four_…` lost that change. Against disks of protocol 6 such a record has their point, as its own ancestors would. The loser is kept and shown.

The texts could tell the two apart, for 20 versions. But only a node that is sent the record could compare them, and the stranger is sent none, as its stamp is the highest. It founds on its own record.
So that needs a new mechanism: a digest of each disk's text and version in the hello, and a history that the cluster's core can read.

A spare from a pair that keeps the bench's file too is believed by a partner that hears nobody else, as that may be the true pair. See also [bug 424](bug-424-removed-node-joins-a-spare.md).

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. A disk of another id reads as empty. The test is `a_disk_of_another_cluster_is_one_empty_disk_and_is_kept`.
