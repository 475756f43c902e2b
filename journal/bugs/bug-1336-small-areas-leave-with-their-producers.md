# Bug 1336: areas of one or two routers leave with their producers

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Six such feeds ended in turn, and 500 of 600 routes were withdrawn until one returned.

**The cause.** The wait of [bug 1117](bug-1117-feeds-that-end-in-turn.md) needs a loss of more than two routers.

**The fix.** None yet. Without that condition, the death of one PE that is also a producer would be followed 25 s late.

**The test.** `small_areas_leave_with_their_producers.py`, which is expected to fail.
