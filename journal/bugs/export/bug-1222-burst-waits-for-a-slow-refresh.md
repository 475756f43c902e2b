# Bug 1222: a burst of changes waits for a slow client's whole refresh

**Found** by a tester of the fix of [bug 1180](bug-1180-burst-waits-for-a-slow-table.md). 0.2.0 has it too.

**Seen.** One UPDATE withdrew 600 prefixes that a refresh had yet to reach. The client held most of them 30 s later.

**Cause.** The only step from a stale view sent all its routes again, so nothing could overtake there but single places.

**Fix.** A step may also send only the withdrawals, and leave the view stale at the present index. A page with announcements is refreshed out of turn instead.
Stale views count as the oldest backlog whatever their index, so the refresh still ends. The withdrawals then took 10 s, nearly all of it behind what was queued.

**Wrong guess.** The first version sent announcements in such steps too. The refresh then sent them again, and the export search failed with "a repeat".

Since the fix of [bug 1300](bug-1300-new-routes-wait-for-a-slow-table.md), a burst from up to 128 origins overtakes by its homes instead of by whole pages.

**Scattered bursts** now [run ahead](../../running-ahead.md), with up to about 4,000 routes. In families with route targets, announcements from over 128 homes still come no sooner than the refresh.

**Test.** `a_scattered_burst_overtakes_a_slow_refresh`, `a_burst_does_not_wait_for_its_turn_in_a_slow_refresh`, and `burst_waits_for_a_slow_refresh.py`.
