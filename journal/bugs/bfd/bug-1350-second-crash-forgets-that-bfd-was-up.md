# Bug 1350: a second crash forgets that BFD was up

**Who found it.** A tester of the fixes to graceful restart and BFD.

**How it showed.** A router with the C bit died with a reset just after reconnecting. Its routes were still there after 35 s.

**The cause.** The deadline of bug 1119 ends with the connection (read).

**The fix.** The deadline outlives the connection, and passes to the next. A connection that has ended is no sign of life, so BFD has failed once we have called in vain.

**The test.** `a_router_with_the_c_bit_that_dies_as_it_returns_is_given_up_also_without_a_connection`, and the case `second_crash_forgets_that_bfd_was_up`.

**The cost.** None. The routes go 10 s late by default.
