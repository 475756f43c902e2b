# Bug 940: a rolling restart renewed the deferral

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** A wait of 30 s took 46 s.

**The cause.** Its start was in each node's memory alone.

**The fix.** A node that enters service is told the time that has passed.

**The test.** `a_node_that_enters_service_is_told_how_long_the_restart_has_waited`, and the case `rolling_restart_renews_the_deferral`.

**The cost.** None.
