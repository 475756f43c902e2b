# Bug 941: a stale mark from import policy hid the backup

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** The marked route won, and was then withheld.

**The cause.** Rank went by the attributes before policy.

**The fix.** It goes by those after.

**The test.** `a_route_that_policy_marks_as_stale_loses_to_a_live_one`, and the case `imported_stale_mark_hides_the_backup`.

**The cost.** None.
