# Bug 927: a growing table counted as complete

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** End-of-RIB came with a third of 30,000 routes.

**The cause.** Growth was measured with the routes of the last connection.

**The fix.** Only this connection's routes count.

**The test.** `routes_that_replace_those_of_the_last_connection_are_growth`, and the case `growing_table_counts_as_complete`.

**The cost.** None.
