# Bug 1220: one family's churn keeps another's burst behind a slow first table

**Found** by a tester of the fix of [bug 1180](bug-1180-burst-waits-for-a-slow-table.md).

**Seen.** While IPv4 churned, a client that read its VPN table at 60 KB/s still held 600 withdrawn IPv6 routes after 40 s.

**Cause.** All families shared the room ahead of the table, in a fixed order, and IPv4 took it all.

**Fix.** Each family gets one step there in every offer, first those that have sent least. Those steps share the length of one. Small changes had the same mistake: each family now gets some, and none more than 512 KiB and a step.
The withdrawals then took 11 s.

**Wrong guess.** One step for the oldest view of any family passed the unit test, and not the case. IPv4 had a whole round of older views.

**Cost.** While other families churn faster than the client reads, an offer can be one step longer, and the table gets a smaller part of it.

**Test.** `small_changes_of_one_family_keep_no_burst_of_another_behind_a_first_table`, and `churn_keeps_a_burst_behind_a_slow_table.py`.
