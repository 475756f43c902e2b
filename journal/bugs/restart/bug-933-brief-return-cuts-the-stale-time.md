# Bug 933: a brief return cut the long-lived stale time

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** Routes went after 360 s of four hours.

**The cause.** The wait for End-of-RIB overwrote the routes' own deadline.

**The fix.** Both are kept, and the routes of each earlier connection go through both stages by themselves. A full list of such deadlines merges its two newest, where it used to end the oldest.

**The test.** `brief_returns_neither_shorten_nor_renew_the_long_lived_stale_time`, and the case `brief_return_cuts_the_stale_time`.

**The cost.** Two more fields in the hand-over format.
