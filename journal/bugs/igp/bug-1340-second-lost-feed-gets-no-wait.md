# Bug 1340: a second lost producer got only the rest of the first one's time

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Its area's routes were withdrawn after 4 s.

**The cause.** The first fix of [bug 1117](bug-1117-feeds-that-end-in-turn.md) had one timer.

**The fix.** That of bug 1333.

**The test.** `second_lost_feed_gets_no_wait.py`.

**The cost.** None.
