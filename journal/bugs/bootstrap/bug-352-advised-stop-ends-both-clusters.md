# Bug 352: The `cluster stop` that a failed `cluster recover` advises stops the real cluster too

**Who found it.** A tester of the operator's tools.

**How it showed.** Two nodes of five were cut off, and `cluster recover` founded a rival and then failed. After the heal the operator stopped the rival, as the error advised, and all five nodes stopped (`advised_stop_ends_both_clusters`).

**The cause.** The order went to every configured node, and named no cluster.

**The fix.** The order names the generation that its node is in. A node that has a majority in another declines, and the command says so. At first it was named only with a majority,
so a rival that had lost a node still stopped all (`broken_rival_stops_the_real_cluster`).

**The test.** `stopping_a_rival_leaves_the_real_cluster_running`.

**The cost.** Two rival clusters take two commands to stop. The order and its answer have changed (protocol 8).
