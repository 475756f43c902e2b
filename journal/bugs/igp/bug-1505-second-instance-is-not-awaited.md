# Bug 1505: a second instance's producer was not awaited

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** At a cold start, or when its session was reset, the location's client had a far exit until it returned.

**The cause.** The waits counted only the routers that `[igp]` reaches.

**The fix.** Those for a producer also count the routers that roots in other instances reach. The waits for a large loss and for a torn table still do not.

**The test.** `second_instance_is_not_awaited.py`.

**The cost.** None.
