# Bug 261: A node that wakes from a pause answers 200 with routes that were withdrawn seconds ago

**Who found it.** A tester of the commands and the API.

**How it showed.** A node was paused, a route was withdrawn, and seconds later the node went on and listed that route. If it woke up cut off, it did so for 0.8 s (`woken_node_answers`).

**The cause.** A node judged itself current by heartbeats, dated when they were read. After a pause it reads old ones. No timer can mend that.

**The fix.** Every answer about the cluster begins with `Api::view`, and that now begins with a proof (`member/membership/proofs.rs`). After the request has come, the node asks the voters.
The leader says how far it has applied the log, a quorum says that it knows no later term, and the node waits until it has applied as much. A listing of the Loc-RIB also waits until the worker has.
The further pages of a long listing prove again once a second. `Lag`, `is_behind` and `has_stale_table` are gone. `/live`, `/metrics`, `/v1/socket`, `cluster stop` and `cluster recover` need no majority, as before.

**The test.** `a_node_that_has_only_just_been_cut_off_answers_nothing` goes through the table of all operations, so a new one cannot be forgotten. `a_table_that_is_behind_the_log_is_not_shown` is beside it, and
`faults/proofs.rs` pauses and cuts at random. Two older tests read the deleted flags. `a_node_that_gets_no_log_knows_that_it_is_behind` now asks for proofs at the same moments. That of the stale table
is replaced by the second above, which also covers a node in service.

**The cost.** A round trip to the majority for each request, and at least 1 ms between two polls. A node whose Loc-RIB stays a second behind now answers 503, also in service.
Protocol 8: two new messages, and a field fewer in the heartbeat. The new ones do not count in a link's loss, or a reader of the API could dilute that.

**Wrong guesses.** The heartbeats could have carried the proof, with no new message. But every request would then have taken two or three of them. And at first only the node's own poll counted, so one in service that reached the leader and too few voters answered nothing
(`serving_node_answers_nothing`). The leader now vouches for such a node, which takes those heartbeats.
