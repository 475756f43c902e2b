# Bug 1512: a burst of 200 waited for a slow table, although one of 600 did not

**Who found it.** A tester of the fix of [bug 1300](bug-1300-new-routes-wait-for-a-slow-table.md).

**How it showed.** After 30 s the client lacked 76 of 200 new routes, and 269 of 500 (`EACH=4 new_routes_wait_for_a_slow_table.py`).

**The cause.** Up to 512 changes were remembered only by their places. Each place is a step, and one pull has work for only so many. By the next, the peer's other ranges are newer than those changes, which then count as sent.

**The fix.** From 32 changes on, the homes with several are remembered too.

**The test.** The case.

**The cost.** One look at the pages of those homes.

**Left.** New routes that trickle in at 20 a second are no burst, and some of them wait for their turn, as before.
