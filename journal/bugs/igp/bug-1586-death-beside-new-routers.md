# Bug 1586: a death beside new `routers` sent the far exit

**Who found it.** A tester of clients and connectors. 0.2.0 has it too.

**How it showed.** A node died within a second of a change of `routers`. Its third of the table went out by a wrong exit for 1.2 s.

**The cause.** No shard may decide by a new configuration before its costs have come. [Bug 1421](bug-1421-first-routers-send-the-far-exit.md) put that rule on the renewal of shards.
But a shard that is taken over, or has halted, is read under the newest configuration without a renewal.

**An attempt** ([`wait-for-costs.patch`](../../../experiments/wait-for-costs.patch)) put the rule where any shard begins to decide. Such a shard decided only its BGP-LS routes until the costs had come.
The case passed, but the attempt caused [bug 1680](bug-1680-half-deciding-shard-hangs-the-survivors.md), which ended every session, and it was undone.

**A wrong guess** was to hold the whole shard. The writer reads no topology until every shard has flushed its BGP-LS routes, so each would have waited 12 s for the other.
To count a held shard as flushed would have priced routes by a partial topology. Both were dropped by reading.

**The fix.** Such a shard decides as it did before. Until its learned costs exist, a location uses its own `costs`, and those of `[igp]` only if it has none.
A change that gives a location its first `routers` is refused if it also changes the costs that the location had.

**What is left.** A rollback or a forced change is not refused, and keeps the window of a second.

**The test.** `death_beside_new_routers_sends_the_far_exit.py`, also with `HOW=location`, and the two tests named `bug_1586_…`.
