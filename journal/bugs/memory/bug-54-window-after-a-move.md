# Bug 54: after a move, each session could park 8 MB

**How it showed.** 80 idle sessions moved, and each peer then sent 8 MB beyond a gap. A node held 370 MiB of a budget of 256.

**Cause.** A successor does not know what window its predecessor had promised, so it accepted the widest that TCP can advertise. Nobody counted that.

**Fix.** A successor keeps data only inside its own window, which comes out of the node's budget like any other. It still reads the ACK and the window of a segment that lies
further on, as the peer may be there. A peer that our narrower window holds back is not taken for one whose segments are too big.

**Tests.** `a_session_that_has_moved_keeps_nothing_beyond_its_window`, in `node/src/sessions/session/window_tests.rs`, failed before the fix. In `tcp/tests/rules.rs`,
`a_successor_hears_a_peer_beyond_its_own_window_but_keeps_no_data_there` replaces a test that asked for the bug. The case is `moved_window_memory`.

**Cost.** A move can shrink the window, which RFC 9293 (section 3.8.6) discourages and every sender must bear. A peer in mid-table resends what lay beyond it, together
with the unacknowledged bytes that any move loses.

**A wrong guess.** That 512 KiB could be honoured in place of 8 MB. For the 10,000 sessions that a range may have, that is still 5 GB.

**A second reader** found the replaced test as strict about what a successor must hear. The case passed again, and so did a restart under 160 floods from 100 ms away, with a hold time of 3 s.

**A later reader** moved sessions whose windows then shrank and shut at both ends, while their numbers wrapped (`a_successor_whose_window_shrinks_and_shuts_…`). That held, but a peer that numbers its ACKs as Linux does showed [bug 119](../sessions/bug-119-window-reopened-after-a-move.md).
