# Bug 1398: feeds that returned in turn got no wait

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** The first one's return withdrew the second's area.

**The cause.** The deadlines of bug 1333 ran out while no peer sent BGP-LS.

**The fix.** They begin again when the first is back.

**The test.** `feeds_that_return_in_turn_get_no_wait.py`.

**The cost.** None.
