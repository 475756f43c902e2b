# Bug 424: a spare from a pair founded a rival with a removed node

**Who found it.** A tester of the fix of bug 357 saw it in random runs, and the author isolated it. So did a tester of the operator's tools.

**How it showed.** After a loss of power n2 had a disk from a bench, where it was a pair with a namesake of n3. The real n3 had been removed, and ran on. The two served the bench's configuration, and the others a second one, or none. With a bench of three, the members stayed down.

**The cause.** (1) n3 was held by the members, but learned the bench's record, which does not list them, and so was free. It had counted them as heard, although a refusal says nothing of a disk.
(2) The members then saw two strangers, and passed over neither.

**The fix.** (1) A node that is held has not heard enough, so it learns no record of another history that rests on one disk. (2) A node that is not listed, and was merely told of a record, is no stranger.

**The test** is `a_spare_from_a_pair_founds_nothing_with_a_removed_node`, `in_any_order_of_booting_if_…`, and the case `removed_node_joins_a_spare`, also with `wiped` or `secret`. So are `removed_node_and_spare_found_a_rival` and `removed_node_and_spare_keep_all_down`.

**The cost.** A cluster of two with one foreign disk waits while the nodes of that disk's list run and refuse it.

**Wrong guesses.** To hold the spare as soon as a caller names an anchor that it lacks. That was [bug 447](bug-447-idle-spares-keep-a-pair-down.md).

**What is left.** If the removed node's disk is empty too, the fix of [bug 442](bug-442-early-node-and-spare-found-a-rival.md) holds it, but only if the members boot within a second or so. Until then the two look just like a true pair with one empty disk and an old file,
which must form. To tell them apart needs a new mechanism: a name of the cluster in each certificate or file. `nor_with_a_wiped_one_…`, and the case with `wiped early`, are expected to fail.

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. Neither node has a record of the id in its file. The test is `a_disk_of_another_cluster_is_one_empty_disk_and_is_kept`.
