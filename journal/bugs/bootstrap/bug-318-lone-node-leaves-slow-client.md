# Bug 318: On SIGTERM a cluster of one leaves a slow client with neither a Cease nor a reset

**Who found it.** A tester of the operator's tools.

**How it showed.** On SIGTERM a cluster of one exited after a second, and a client that was behind got neither a Cease nor a reset (`lone_node_leaves_slow_client`).

**The cause.** That way out only proposed the Ceases. The resets of bug 122 were in the other.

**The fix.** It waits until every peer has taken its Cease, for 10 s at most, and then resets the rest as `cluster stop` does.

**The test.** `a_cluster_of_one_resets_a_peer_that_has_not_taken_its_cease`.

**The cost.** With a slow or dead peer a cluster of one takes up to 10 s to stop, and serves nobody meanwhile.
