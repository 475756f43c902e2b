# Bug 316: A node that gets heartbeats but has no connection for the log answers no request, and never exits on SIGTERM

**Who found it.** A tester of the core.

**How it showed.** A follower's link lost packets of over 576 bytes, so its connection for the log could not be made again. Its API then answered nothing, and it ignored SIGTERM (`heartbeats_without_the_log_hang`).

**The cause.** It had no leader, as the log's connection was closed, but had one lately, as heartbeats came. That counted as an election, for ever. The API waited for its end, the time limit of SIGTERM did not run, and the request to leave was not sent.

**The fix.** An election counts from the last leader that could be used, so it is over after a second. After that the request to leave goes to the leader that is heard. A request of the API waits for a proof, which has its own limit of 2 s.

**The test.** `heartbeats_without_a_connection_for_the_log_are_no_election_and_let_a_node_leave` in `faults/proofs.rs`.

**The cost.** None.
