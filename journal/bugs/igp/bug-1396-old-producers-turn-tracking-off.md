# Bug 1396: an old list of producers turned tracking off

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** `igp.routers` was removed and put back with another producer, and a dead PE stayed in use.

**The cause.** Nothing deleted the file of bug 1250.

**The fix.** It goes with `igp.routers`.

**The test.** `old_producers_turn_tracking_off.py`.

**The cost.** None.
