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

**The two stories, exactly.** In both, n2 and n3 have a record that lists n0 to n3, n1 is silent, and n0 has an empty disk and a file with n0 and n1.
In the first, that is n0's first file, and the cluster should form. In the second the cluster has shrunk to n0 and n1: n3 was off and missed that, n2 has been restored, and n1 is slow to boot.
Every disk, file and message of the three is the same. If n2 and n3 found, n0 and n1 form the true cluster beside them a moment later, with no link cut. That rival has two nodes of four, and the guarantees say that it takes three.
If n0 joins them instead, it has believed removed nodes that its file does not name. The second story takes two bad disks and the first only one, so a fix is possible for whoever weakens one of those promises. We keep them, as the first story loses nothing and ends with the right file.

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. A node without a leader believes any caller of its id that has a newer record. The test is `a_bad_disk_whose_file_names_only_former_nodes_keeps_no_cluster_down`.
