# Bug 288: A node that returns from a pause or a cut has dozens of prompt clients closed and held down, for what they had not read when it left

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P1: "If a node dies, crashes, pauses or restarts, no established session ends". P8: "No fault of one node, port, link or zone, whole or partial, ends a session whose peer a connected majority can still reach".

**Trigger.** Three nodes, `budget_mib = 256`. Routes take 47% of their share. 220 clients, each with an export policy of its own, read their first tables at 1 MB/s, and their output takes another 45%. None is slow, and none is closed for that.
One node is cut off from the others, or paused, for 5 s.

**Seen.** About a second after it is back, 39 to 115 of the 220 get Cease 6/8 ("what it had not read took too much of the memory of n1") from all three owners, and are held down for 300 s. They read from the majority all the time.
Cut: 3 runs of 3. `FAULT=pause`: 2 of 3. `CONTROL=1` (no fault) passes. It also showed (1 of 1, 102 clients) with routes at 65% and the same terms in all the policies.

**Cause** (read, and the logs agree). On the node that is away, the copies' `acked` stands still, so after 2 s `SlowReaders::charges` (crates/node/src/sessions/usage.rs) takes every client with output under way for slow, and `Memory::review`
(crates/node/src/memory/mod.rs) evicts them. The cut-off node logs those hold-downs 2 s into the cut. Its orders go nowhere then. But `Running::follow` (deciding/mod.rs) renews only the decider when the tenure ends, and keeps `Memory::evictions`. They are sent again after
`REPEAT_INTERVAL` if the sessions are listed, and by then the node is back in service. After a pause the Ceases came 1.0 s after the node woke.

**Elsewhere** (read). An eviction for growth or attributes that a node made while it was away outlives its tenure in the same way. See also outage_evicts_prompt_readers.

**How ordinary.** An ordinary fault of one node, while many clients are being sent tables. Output must exceed an eighth of the share plus half of what routes then leave, so it needs a tight budget.

**The fix.** No copy times a reader any more: the owner does, and journals its verdict ([bug 289](bug-289-outage-evicts-prompt-readers.md)). And all evictions end with the tenure that decided them, whatever their reason.

**The test.** `an_eviction_is_repeated_only_in_the_tenure_that_decided_it`, and the case `returning_node_evicts_readers`, also with `FAULT=pause`.

**The cost.** None beyond that of bug 289.
