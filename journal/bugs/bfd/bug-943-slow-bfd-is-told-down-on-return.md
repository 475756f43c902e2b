# Bug 943: a slow peer was told Down on its return

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** With `receive_ms = 3000`, BIRD closed its new session.

**The cause.** A new session listened for a fixed second.

**The fix.** It listens for the peer's detection time.

**The test.** `a_router_that_may_still_be_up_is_not_told_down_before_it_is_heard`, and the case `slow_bfd_is_told_down_on_return`.

**The cost.** BFD with a passive peer comes up after 5 s, not 1 s.
