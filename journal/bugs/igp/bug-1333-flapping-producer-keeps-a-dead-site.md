# Bug 1333: a flapping producer kept a dead site in use

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Its next hop was still used after 80 s.

**The cause.** Each reload renewed the wait of [bug 1117](bug-1117-feeds-that-end-in-turn.md).

**The fix.** Each departed source has one deadline.

**The test.** `each_departed_source_is_awaited_once_for_its_own_time`, and `flapping_producer_keeps_a_dead_site.py`.

**The cost.** None.
