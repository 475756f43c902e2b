# Bug 166: input that was dropped before a close was acknowledged

**How it showed.** In a unit test of a session. Its peer sent 150 bytes while a Cease was put off, and 50 more and a FIN once it was closing. All 200 were acknowledged, and the journal held only the last 50, in the place of the first.
A successor would so have taken the ACK back (I1). No route was lost by it, since a closing session parses nothing.

**Cause.** While a NOTIFICATION waits for acknowledged input to be parsed, the session drops new input. TCP had handed that over, and did not know. A closing session takes input again, to get at the peer's FIN, and went on where TCP was.

**Fix.** Before a session that takes input is given a segment, TCP goes back to the end of what the session has kept. The peer sends the rest again, as it does after a move.

**Test.** `input_that_was_dropped_before_a_close_is_acknowledged_only_when_it_has_come_again`. It fails without the fix.

**Cost.** Such a close waits for one retransmission, and at most for the 3 s that any close may take. No format changes.

**A second reader** found by reading that nothing waits without bound: dropped input does not put the NOTIFICATION off, and no segment restarts the 3 s. But a FIN that was dropped *alone* was not forgotten, as there were no bytes to go back over. Its copies were ignored, and the close took the 3 s and ended in a reset. TCP is now told of a dropped FIN. `a_fin_that_was_dropped_before_a_close_is_taken_when_it_comes_again` fails without that. A reset that follows such a FIN now draws a challenge first.

A third reader only read `forget_peer_fin`, and ran nothing: it undoes only a FIN that was reported and never proposed, so it takes no ACK back.
