# Bug 925: a reset right behind the KEEPALIVE dropped stale routes

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** A peer with the N bit lost all routes 2 s into 120 s.

**The cause.** `inherit` aborted the old session if the new one was already restarting.

**The fix.** It inherits by the agreement, and `Staleness::lose` alone decides.

**The test.** `with_the_n_bit_it_also_keeps_what_is_still_stale`, and the case `quick_second_reset_drops_stale_routes`.

**The cost.** None.
