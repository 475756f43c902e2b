# Open: bug 104, between distant zones a cut takes longer than half a second

**How it shows.** On virtual time, with zones a round trip of 50 ms apart, a cut at the leader's zone takes up to 0.64 s to remedy. At 100 ms it takes 0.82 s, and any cut 0.56 s.
No session ends. `zones_100_ms_apart_lose_the_leaders_within_half_a_second` shows it.

**The cause.** An election, the new leader's first entry and the removal take about six round trips.

**What was tried.** The fix of [bug 103](bug-103-cut-timed-afresh.md) takes them out of the wait, until that is down to `dead_after_ms`. With less, the leader would judge before the others' complaints had come.
At 100 ms the round trips alone take more than half a second.
