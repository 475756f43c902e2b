# Bug 222: after two replacements, one bad disk kept the cluster from forming

**Who found it.** A tester of disks and recovery.

**How it showed.** The node that had stayed lost its disk, and its file named only former nodes. It refused the two others, who waited for it.

**The cause.** Founders had to include two of any majority. But beyond a majority it is enough to have looked at a disk.

**The fix.** A listed node that refuses, and says that it is fresh and has an older record, counts as looked at. Its own log says to give it the present file.

**The test.** `a_bad_disk_whose_file_names_only_former_nodes_…`, the model of lists, and the case `bad_disk_after_replacements`.

**The cost.** None.

**What is left.** That node stays out until its file is mended, so a cluster of two stays down until then. So does one of three if another node was off during the additions, as the model finds in four steps. To believe its callers would let any removed node give an empty disk a configuration (S17).
Nor does such a node count towards the majority, so three of four with it form no cluster (the case `witness_leaves_four_down`). Its file, or `cluster recover`, mends that.

**Why the rest stays.** Either end would have to give up a promise. If the empty node believes its callers, they may be removed nodes.
If half of the nodes found with it as a witness, and leave it out of the roster, they may be removed nodes that missed their removal, and it a member with today's file. It says the same in both cases: fresh, older, and refusing.
Then two old disks of four, or one of two, would found a rival, and no one node may do that.
