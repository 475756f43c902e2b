# Bug 455: two removed machines kept a cluster of two down

**Who found it.** A tester of the fix of bug 442, which caused it.

**How it showed.** A pair had replaced both of its first nodes, which were wiped. After a loss of power one member had an empty disk and a file of all four. The removed machines booted too, and no cluster formed.

**The cause.** The empty member took no record from its partner while two nodes of its file held it, and two empty disks with another file do.

**The fix.** Only nodes that serve or have a record count for that.

**The test** is `nor_do_two_removed_nodes_with_empty_disks`, and the case `two_removed_nodes_keep_a_pair_down`.

**The cost.** None.

**What is left.** Two removed nodes that refuse that member, and serve a rival or have a record from before it was added, still hold it. That lasts until it is restarted without them, or with a current file.
To the empty node they are just what the members are in bug 442, which is the worse of the two. To tell them apart needs a new mechanism: a name of the cluster in each certificate or file. `nor_do_two_with_their_first_disks` is expected to fail.

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. Records rank first by their changes of the voters, and nobody heeds an older one. The test is `former_nodes_wait_with_empty_disks_and_with_images_if_they_are_called`.
