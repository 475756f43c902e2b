# Bug 385: A change of zones, or a node that is added in a new zone, has idle feeds closed

**Who found it.** A tester of the operator's tools.

**How it showed.** Five nodes, each under half full, were given the zones a, a, b, b, c. `apply` said "No session is reset". The node that is alone in its zone got a copy of every session, and a feed was closed for its memory.
The same followed `node add --zone c` beside two zones of three.

**The cause.** Only removals were held against the forecast. But zones decide who copies whom.

**The fix.** Every change of the nodes or their zones is (`check_nodes`). An added node is taken to run, with the least room that any other has.
An addition is judged only by where the work comes to rest, since it is the way out for nodes that are short of memory.

**The test.** `zones_that_would_overfill_a_node_are_refused` and `nodes_that_are_short_of_memory_can_be_given_another` in `tests/faults/forecasts.rs`, and the case `zones_close_idle_feeds`.

**The cost.** A larger machine that would have had the room is refused too, and no flag overrides that. Add it without a zone, and give it one once it runs.

**What is left.** `config diff` does not foretell the refusal. Nodes that were away did not count ([bug 419](../maintenance/bug-419-zones-set-while-a-node-is-away.md)). A rollback is not judged, and nor is what old nodes hold for a moment while work moves to an added one ([bug 454](bug-454-growth-closes-idle-feeds.md)).

**A tester broke it.** A cluster that was over 70% full could not be given a node, nor a dead one's replacement (the case `full_cluster_cannot_be_given_a_node`). The old nodes were charged for their old shards and their new ones.
Now only an addition that brings a new zone is judged, and with its shards at rest. `however_full_they_are_…` failed without that.
A file that raises the budget together with new zones is still judged by the old budget. The refusal now says to raise it beforehand.
