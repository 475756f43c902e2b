# Bug 119: after a move, a peer that reopened its window was sent nothing

**How it showed.** In a script against our TCP. A peer in mid-table has a full buffer when its session moves. It then reads again and says so, and was sent nothing, not even a KEEPALIVE. We have not tried it on real processes.

**Cause.** Since [bug 54](../memory/bug-54-window-after-a-move.md) a move can shrink our window. The peer's first answer has the sequence number up to which it had sent. A stack such as Linux then numbers its ACKs no further than the end of our
new window. We took those for older segments, and ignored their windows (RFC 9293, section 3.10.7.4) until the peer had sent again all that the move had lost. Under pacing that can outlast a hold time.

**Fix.** A segment with the newest ACK may always widen the window.

**Test.** `a_peer_opens_its_window_although_our_narrower_one_has_set_its_numbers_back`, in `tcp/tests/rules.rs`, failed before the fix.

**Cost.** If a peer shrinks its window and its segments are reordered, we may send some bytes that it drops. No format changes.

**A second reader** saw the test fail without the fix, read it, and found no hole. A window only says how many committed bytes may leave, and has no part in our ACKs, so I1 and I2 hold whatever is believed.
