# Bug 149: a flood was acknowledged faster than it could be exported

**Found** by a review of the code against P3. [The missed targets](bug-149-missed-targets.md) have the same number.

**Seen.** Ten clients had long export policies. A feed's 600,000 routes were acknowledged after 2.8 s, with 3% exported. The rest took 67 s.

**Cause.** Two rules bounded acknowledged work in routes, or not at all. The first is plain from the code. The second was found by reading, and the two were not timed apart.

- The shards postponed up to two million routes, however slow export was.
- Pacing did not wait for a session that was 250 ms behind. If export itself was slow, that was every session, so nothing was paced.

**Fix.** Markers wait for stragglers that read promptly and have a backlog, if over a quarter of a thread's sessions are behind (`slot/pacing.rs`). The shards postpone eight times as many routes as markers have followed in
the flood's best second, and 65,536 before that is known (`deciding/export_rate.rs`).

| terms in each policy | before: acknowledged after, and the rest took | after |
| --- | --- | --- |
| 400 | 2.8 s, 67 s | 5.2 s, 26 s; 4.6 s, 19 s |
| 1,500 | 12 s, over 150 s | 183 s, 18 s |

Each figure is one run on four cores of a machine with a load average of 30 to 90. The rest takes more than 8 s, probably because the best second overstates the rate.

**Test.** `flood_outruns_export.py`, `a_marker_waits_a_second_for_stragglers_if_over_a_quarter_are_behind_by_our_fault`, `what_export_has_no_time_for_is_not_postponed`, and that of `export_rate.rs`.

**Cost.** At least a ninth of a large flood is decided as it comes. Half of `kestrel`'s table on three nodes with 20 clients loaded in 12.3, 18.2 and 9.3 s before, and in 15.3, 9.7 and 14.1 s after.
Those runs alternated on the same busy cores, and are too noisy to show a cost. The full load was not timed.
While prompt clients have a backlog, a peer's input can fall to 2,000 prefixes a second, also if another peer has caused that backlog.

**Left.**

- A session's end and a change of policy leave no ACK to hold back. Nor are first tables and refreshes waited for, or any client could slow all input.
- A marker waits for 1 s at most, so that churn cannot stop a new table for good. Each flooding peer therefore gets 2,000 prefixes a second, and many together can still outrun export.
- Backlogs in VPN families are not waited for, as export delays those on purpose during a load.
