# Bug 317: A stopping cluster lets peers back in, and leaves those sessions to a reset or to their hold timers

**Who found it.** A tester of the operator's tools.

**How it showed.** Peers that called again during `cluster stop` got new sessions, and were left with a reset or with nothing (`stop_lets_peers_back_in`).

**The cause.** Nothing marked a node as stopping, so it went on accepting after its last sweep.

**The fix.** From its first sweep on, a node drops every segment that belongs to no session, and dials nobody. The mark ends with the generation.

**The test.** `a_node_that_is_stopping_lets_no_call_in_however_far_it_has_got`.

**The cost.** None.
