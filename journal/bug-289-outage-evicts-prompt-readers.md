# Bug 289: A short outage of the peers' switch makes all clients "slow readers", and most are closed and held down

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault ... ends a session ... Nor does an outage of all nodes' links to the peers that lasts at most a third of the hold time".

**Trigger.** Three nodes, `budget_mib = 256`, a hold time of 30 s. Routes take 47% of their share. 220 clients, each with an export policy of its own, read their first tables at 1 MB/s. `fault lose 100 all port=peers way=both` for 5 s.

**Seen.** 164 and 182 of the 220 are closed ("what it had not read took too much of the memory of n0"), and held down for 300 s. 2 runs of 2. With 120 clients and routes at 65%, 33 were (1 of 1); with 120 and 53%, none.
`CONTROL=1` (no outage) passes with the same output in memory, at about the same peak size of the processes.

**Cause** (read). `SlowReaders::charges` (crates/node/src/sessions/usage.rs) calls a peer slow once its output has been unacknowledged for 2 s of plain time. The hold and send hold timers stand still while we cannot hear the peer, and this clock does not.
`Payers::name` (crates/node/src/memory/payers/mod.rs) tolerates that much output from clients that keep up, and closes them as soon as they count as slow.

**How ordinary.** An ordinary fault (a switch reboots), while many clients are being sent tables, on a tight budget.

**The fix.** Only a session's owner times it, by TCP's own acknowledgements, and a record tells the copies (`session/reading.rs`). A peer is slow once it has answered for 2 s without a break and has not taken its output.
One that does not answer is *unheard*, whether or not we know of an outage. It counts as slow only on a node whose share is overdrawn by as much as the budget can lend, or silence would be a way to hoard.

**The test.** `time_in_which_a_peer_is_not_heard_does_not_make_it_slow`, the test before it, and the case `outage_evicts_prompt_readers`.
`slow_readers_hold_each_of_their_chunks_whole_and_once` now sets the verdict where it let 2 s pass. Those 2 s are checked by the new tests.

**The cost.** A new record (version 8 of the protocol), up to one a second for a slow client. Peers that fall silent keep their output until their hold time is over, or the node is overdrawn.

**What is left.** On a node that is so overdrawn, an outage still closes clients. There the budget comes first.
