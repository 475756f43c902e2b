# Bug 1586: a death beside new `routers` sent the far exit

**Who found it.** A tester of clients and connectors. 0.2.0 has it too.

**How it showed.** A node died within a second of a change of `routers`. Its third of the table went out by a wrong exit for 1.2 s.

**The cause.** No shard may decide by a new configuration before its costs have come. [Bug 1421](bug-1421-first-routers-send-the-far-exit.md) put that rule on the renewal of shards.
But a shard that is taken over, or has halted, is read under the newest configuration without a renewal.

**The fix.** The rule now holds where any shard begins to decide (`activate_one`). Such a shard decides only its BGP-LS routes until the costs have come, and first catches up with them.

**A wrong guess** was to hold the whole shard. The writer reads no topology until every shard has flushed its BGP-LS routes, so each would have waited 12 s for the other.
To count a held shard as flushed would have priced routes by a partial topology. Both were dropped by reading.

**The test.** `a_shard_that_is_read_during_a_change_of_routers_waits_for_the_costs_but_for_bgp_ls`, and `death_beside_new_routers_sends_the_far_exit.py`.

**The cost.** Changes to a shard that moves at such a time wait for the costs: about a second, and 12 s at most.
