# Bug 1332: an absent PE turned tracking off

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Its dead next hop won for 179 s, although it had never spoken BGP-LS.

**The cause.** The first fix of [bug 1250](bug-1250-late-producer-withdraws-routes.md) went by its group's families.

**The fix.** Only the saved sources are awaited.

**The test.** `absent_edge_turns_tracking_off.py`.

**The cost.** None.
