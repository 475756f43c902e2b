# Bug 1586: a death beside new `routers` sent the far exit

**Who found it.** A tester of clients and connectors. 0.2.0 has it too.

**How it showed.** A node died within a second of a change of `routers`. Its third of the table went out by a wrong exit for 1.2 s.

**The cause.** No shard may decide by a new configuration before its costs have come. [Bug 1421](bug-1421-first-routers-send-the-far-exit.md) put that rule on the renewal of shards.
But a shard that is taken over, or has halted, is read under the newest configuration without a renewal.

**Open. An attempt** ([`wait-for-costs.patch`](../../experiments/wait-for-costs.patch)) put the rule where any shard begins to decide. Such a shard decided only its BGP-LS routes until the costs had come.
The case passed, but the attempt caused [bug 1680](bug-1680-half-deciding-shard-hangs-the-survivors.md), which ended every session, and it was undone.

**A wrong guess** was to hold the whole shard. The writer reads no topology until every shard has flushed its BGP-LS routes, so each would have waited 12 s for the other.
To count a held shard as flushed would have priced routes by a partial topology. Both were dropped by reading.

**What a fix needs.** Every user of `Shards::is_deciding` must allow for a shard of which only one family decides, and the simulator must reach that state. It has no BGP-LS.
Or else a shard that is taken over is read under the configuration by which it was last decided.

**The test.** `death_beside_new_routers_sends_the_far_exit.py` is expected to fail.
