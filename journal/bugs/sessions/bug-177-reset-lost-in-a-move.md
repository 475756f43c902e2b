# Bug 177: a session outlived its reset, and took the next connection's segments

**How it showed.** In a test of a slot, written for a doubt. A peer reset its session while input was unparsed, so the end was put off. It called again from the same port, and the slot moved.
Ten seconds later the old session was still established, with its routes, and the new one had not got its OPEN.

**Cause.** A reset that is put off is not in the journal, as the next owner's first segment draws another. But a peer that has a new connection between the same ports sends none.
Segments go to the older of the two sessions, so both would have waited for a timer, ours or the peer's.

**Fix.** Until the journal has the end of a connection, segments between its ports are dropped, so no other begins there.

**Test.** `a_reset_that_was_put_off_outlasts_a_move_if_the_peer_has_called_from_the_same_port`. It fails without the fix.

**Cost.** A peer that calls from the same port that early must send its SYN again, as a rule a second later. No format changes.

**Wrong guess.** The doubt said that this would cost only time. The dead session's routes stayed for that time too.

**A second reader** broke the first fix, by which a new owner took a later session between the same ports as the reset of the earlier one. If the slot moved after our SYN-ACK and before that session was in the journal, the dead one stayed as before.
The test now moves the slot at both points, and the rule is gone. `nothing_forged_between_its_ports_ends_a_session_at_a_move` passed under either fix.

**Another reader** checked that the rewritten test is as strict. It demands the same end and has one case more, and it fails with no fix and under the first. It lost only the check that a second session had begun, which the fix forbids.
`a_call_from_the_same_port_gets_through_whenever_the_slot_moves` tries 30 timings of the move and of a full feed, and fails in the same two ways. By reading, a door gives no cookie between the ports of a listed connection.
