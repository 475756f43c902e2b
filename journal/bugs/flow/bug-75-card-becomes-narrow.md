# Bug 75: when a card became narrow, the next burst took a healthy node out

**How it showed.** On virtual time, 60 sessions with one [common window](../../one-window.md) sent a burst after their link fell to 30 Mbit/s. The queue reached 759 ms, and a node is dead after 160.

**Cause.** The window is cut after two late rounds, and a round lasts as long as the queue. Meanwhile unacknowledged frames lost their weight by the clock, which let another window in every 32 ms.

**Fix.** Weights fade up to three times as slowly while even the promptest ACKs are late.

**Tests.** `the_first_burst_on_a_link_that_has_become_narrow_queues_little_more_than_the_window` in `tcp/tests/budget`. The test beside it bounds the cost.

**Cost.** While only peers behind long queues of their own are being served, a near client may wait some tens of milliseconds longer for its turn.

**What is left.** One whole window still goes out before anything is known, and that may be large if the card was fast a moment ago.

**A second reader** read the fix, and found no hole.

**A later reader** tried far clients, and a window that had grown. Both still queued for over a second, which is [bug 121](bug-121-narrow-beyond-the-card.md).
