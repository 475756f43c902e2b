# Bug 740: a stop on a cut-off node reset clients that had just read on

Mended. `HOLD=30 STALLED=1 stop_in_a_minority.py` had 16 of the majority's 24 sessions reset, in three runs of three. f675947c passes.

**The cause.** [Bug 107's fix](../maintenance/bug-107-stop-in-a-minority.md) counts on a KEEPALIVE of the majority to move each peer past the positions that the stopping node knows. No KEEPALIVE is written behind a closed window.
A stalled member of a stream has passes left to take, and its standbys know where those end. When the client read on, the passes restarted the KEEPALIVE timer, so it rested at that end for up to a ninth of its hold time.
The node that runs the command sends its resets twice, a second apart, and the second round hit.

**The fix.** A KEEPALIVE that falls due behind a closed window stays due, whatever else is sent. It costs one KEEPALIVE after each stall.

**A wrong guess.** That the client had stalled exactly at the end of a pass. It was 33 KB before the first.

**Not chosen.** To try only the last pass would bring bug 621 back, and that is the very position that was hit. To reset only once would pass the case, but not if the client read on a second earlier.

**What is left.** A reset can still hit in the tick between the client's catching up and that KEEPALIVE.

**Test.** `a_keepalive_that_fell_due_behind_a_closed_window_follows_whatever_else_is_sent`, and the case.
