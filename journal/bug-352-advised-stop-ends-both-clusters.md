# Bug 352: The `cluster stop` that a failed `cluster recover` advises stops the real cluster too

**Who found it.** A tester of the operator's tools.

**How it showed.** Two nodes of five were cut off, and `cluster recover` founded a rival and then failed. After the heal the operator stopped the rival, as the error advised, and all five nodes stopped (`advised_stop_ends_both_clusters`).

**The cause.** The order went to every configured node, and named no cluster.

**The fix.** A node that has a majority names its generation in the order. A node that has a majority in another declines, and the command says so. Without a majority on either side, the order counts as before.

**The test.** `stopping_a_rival_leaves_the_real_cluster_running`.

**The cost.** Two rival clusters take two commands to stop. The order and its answer have changed (protocol 8).
