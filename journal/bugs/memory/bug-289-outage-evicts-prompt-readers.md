# Bug 289: A short outage of the peers' switch makes all clients "slow readers", and most are closed and held down

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault ... ends a session ... Nor does an outage of all nodes' links to the peers that lasts at most a third of the hold time".

**Trigger.** Three nodes, `budget_mib = 256`, a hold time of 30 s. Routes take 47% of their share. 220 clients, each with an export policy of its own, read their first tables at 1 MB/s. `fault lose 100 all port=peers way=both` for 5 s.

**Seen.** 164 and 182 of the 220 are closed ("what it had not read took too much of the memory of n0"), and held down for 300 s. 2 runs of 2. With 120 clients and routes at 65%, 33 were (1 of 1); with 120 and 53%, none.
`CONTROL=1` (no outage) passes with the same output in memory, at about the same peak size of the processes.

**Cause** (read). `SlowReaders::charges` (crates/node/src/sessions/usage.rs) calls a peer slow once its output has been unacknowledged for 2 s of plain time. The hold and send hold timers stand still while we cannot hear the peer, and this clock does not.
`Payers::name` (crates/node/src/memory/payers/mod.rs) tolerates that much output from clients that keep up, and closes them as soon as they count as slow.

**How ordinary.** An ordinary fault (a switch reboots), while many clients are being sent tables, on a tight budget.

**The fix.** Only a session's owner times it, by TCP's own acknowledgements, and a record tells the copies (`session/reading.rs`). The 2 s begin again after a pause, a move, or a known outage.
A peer that falls silent is only *unheard*, whichever others are heard. It is slow only once its TCP has answered for 2 s.
Such a peer is closed only on a node whose share is overdrawn by a 32nd of the budget. No other is closed in its place, and it is given up for its tombstones like a slow one.

**The test.** `time_in_which_a_peer_is_not_heard_does_not_make_it_slow`, the two tests before it, and the case `outage_evicts_prompt_readers`, also with `PART=1`.
The second of those tests held that a silent peer is slow while others are heard. That was the bug, and it now holds the opposite.
`slow_readers_hold_each_of_their_chunks_whole_and_once` now sets the verdict where it let 2 s pass. Those 2 s are checked by the new tests.

**The cost.** A new record (version 8 of the protocol), about one a second for a slow client. Silent peers keep their output until the node is overdrawn.

**Wrong guesses.** To spare every silent peer until the share is overdrawn by 36 MiB of 256. A tester then passed the budget with 480 of them, had smaller slow readers closed in their place,
and a live client given up for a dead one (`silent_clients_pass_the_budget`, `silent_clients_close_slow_readers`, `dead_client_has_another_given_up`).
And then to spare them only while no peer at all was heard. An outage of the clients' switch alone had 150 of 220 closed, as the feeds went on sending. That rule is gone, and those cases still pass.

**Found with it.** 480 such clients within 5 s passed the budget before any of this, as nothing held output back while they were judged (`FIRST_RATE=100 silent_clients_pass_the_budget`).
First tables now wait on a node that is overdrawn while output takes over a quarter of its share. And output no longer counts in the check before a departure (`silent_clients_bar_a_drain`).
The tests are `output_holds_back_first_tables_on_a_node_that_is_overfull_and_bars_no_departure` and the one after it.

**What is left.** An outage that no node can see, beyond the gateway, still closes clients on a node that is so overdrawn.
