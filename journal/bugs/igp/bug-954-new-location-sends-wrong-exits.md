# Bug 954: a new location was first sent the best paths of no costs

**Seen.** A tester of the connectors found it. A group got its whole table by the far exit, and a second later by the near one.

**Cause.** Shards were read again under the new configuration before the log had its costs. The writer also started afresh, and so distrusted every producer.

**Fix.** A change of `routers` has the shards read again, and they wait until the writer has answered for those routers. They decide as before meanwhile. The writer answers at once: from the last good topology if the feed has failed. A removed location keeps its costs until the change is over.

**Test.** `new_location_sends_wrong_exits_first.py`.

**Cost.** A change of `routers` now costs a read of all shards. A new location uses the costs of `[igp]` in a shard that is taken over during the wait, and if the feed has failed and the writer has changed since.

**Not chosen.** The graph in the log, with searches on each node, would need no wait and would serve previews, but would run up to 1,000 searches on a routing thread.
