# Bug 944: withdrawn NO_LLGR routes still counted

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** A peer was closed with 40 routes and a limit of 100.

**The cause.** They were only hidden on reading.

**The fix.** They are counted apart, and discounted when the Restart Time ends.

**The test.** `routes_get_their_mark_after_the_restart_time_and_no_takeover_moves_their_end`, and the case `withdrawn_no_llgr_routes_count`.

**The cost.** One search of each UPDATE's attributes for a byte. Not measured.
