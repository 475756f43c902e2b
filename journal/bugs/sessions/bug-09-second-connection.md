# Bug 9: a peer's second connection stopped every withdrawal

**How it showed.** A peer trickled a long message into a connection in OpenConfirm, and sent an OPEN on a second one. No prefix was withdrawn
anywhere for over 40 s. An honest peer that reset its connection in mid-table and called again did the same for 14 to 17 s.

**Cause.** The withdraw barrier waits for the second connection's OPEN, as routes may follow it. That OPEN waits for the first connection's input,
as it may end that connection (P2). But it waited for all that had been *received*, which the peer could keep coming, or which pacing let through slowly.

**Fix.** Each of those waits now ends at a fixed offset.

- An OPEN waits only for input that is in the journal, and the connection in OpenConfirm records no more while it does.
- A session whose end has been put off drops the input that it has not recorded. None of that was acknowledged.
- A peer's OPENs are taken oldest first. Otherwise ever newer connections could overtake one, and each would make it wait again.

The barrier still waits for everything that was acknowledged, so I8 has no exception.

**Tests.** In `node/src/sessions/slot/restart_tests.rs`: `no_barrier_waits_for_a_message_that_trickles_in_ahead_of_a_second_open`,
`no_barrier_waits_for_input_that_a_reset_has_left_unacknowledged` and `a_second_open_is_not_overtaken_by_later_ones`. Each failed before the fix.
The cases are `second_connection_holds_barrier` and `reset_holds_barrier`.

**Cost.** A KEEPALIVE that has arrived on the first connection, and is not yet in the journal, loses the race with the second's OPEN, as if it were still on the wire.

**A wrong guess.** That the barrier could pass over a connection that has no session yet. A peer may write its OPEN, KEEPALIVE and UPDATE at once, and all are acknowledged.

**A second reader** read the waits for a deadlock between an OPEN, a restarting session and a replay, and found none. Both cases passed again.
