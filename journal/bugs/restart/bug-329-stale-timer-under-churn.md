# Bug 329: a peer's bursts held up the 360 s for its stale routes

**Who found it.** A tester of graceful restart.

**How it showed.** A peer sent no End-of-RIB, and a burst of UPDATEs twice a second. Its stale route was still there after 600 s (`stale_timer_stands_under_churn`).

**The cause.** A tick that found unparsed input started the timer's second again.

**The fix.** Input no longer touches that timer. If a route is ended just ahead of its acknowledged announcement, the withdraw barrier still waits for that.

**The test.** `input_that_waits_to_be_parsed_does_not_hold_up_the_stale_timer`.

**The cost.** A peer that our own pace keeps from resending its table within 360 s now loses the rest until it comes.
