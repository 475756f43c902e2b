# Bug 149: a flood was acknowledged faster than it could be exported

**Found** by a review of the code against P3. [The missed targets](bug-149-missed-targets.md) have the same number.

**Seen.** Ten clients had long export policies. A feed's 600,000 routes were acknowledged after 2.8 s, with 3% exported. The rest took 67 s.

**Cause.** Two rules bounded acknowledged work in routes, or not at all. The first is plain from the code. The second was found by reading, and the two were not timed apart.

- The shards postponed up to two million routes, however slow export was.
- Pacing did not wait for a session that was 250 ms behind. If export itself was slow, that was every session, so nothing was paced.

**Fix.** Markers wait for stragglers that read promptly and have a backlog, if over a quarter of a thread's sessions are behind (`slot/pacing.rs`). The shards postpone eight times as many routes as markers have followed in
the flood's best second, and 65,536 before that is known (`deciding/export_rate.rs`). [Export debt](../../export-debt.md) has since replaced that rule.

| terms in each policy | before: acknowledged after, and the rest took | after |
| --- | --- | --- |
| 400 | 2.8 s, 67 s | 5.2 s, 26 s; 4.6 s, 19 s |
| 1,500 | 12 s, over 150 s | 183 s, 18 s |

Each figure is one run on four cores of a machine with a load average of 30 to 90. The rest takes more than 8 s, probably because the best second overstates the rate.

**Test.** `flood_outruns_export.py`, `only_bulk_work_waits_a_second_for_stragglers_if_over_a_quarter_are_behind_by_our_fault`, `what_export_has_no_time_for_is_not_postponed`, and that of `export_rate.rs`.

**Cost.** At least a ninth of a large flood is decided as it comes. Half of `kestrel`'s table on three nodes with 20 clients loaded in 12.3, 18.2 and 9.3 s before, and in 15.3, 9.7 and 14.1 s after.
Those runs alternated on the same busy cores, and are too noisy to show a cost. The full load was not timed.
While prompt clients have a backlog, a peer's input can fall to 2,000 prefixes a second, also if another peer has caused that backlog.

**Left.**

- A session's end and a change of policy leave no ACK to hold back. Nor are first tables and refreshes waited for, or any client could slow all input.
- A marker waits for 1 s at most, so that churn cannot stop a new table for good. Each flooding peer therefore gets 2,000 prefixes a second, and many together can still outrun export.
- Backlogs in VPN families are not waited for, as export delays those on purpose during a load.

## A thread with three sessions or fewer

A quarter of those is none, so a marker waits for each. That is not harmful by itself: only a client that reads promptly and is behind by our fault is waited for, and its own 30 s need that.
With one slow reader on each of a few threads, 400,000 routes were acknowledged after 1.5, 1.6 and 2.3 s when those read 20 KB, 200 KB and 1 MB a second, against 1.1 and 1.4 s without them (single runs).

**No fix for the first point.** One TCP reset withdraws a whole table, and P3 allows 30 s to tell every client. A cluster whose processors or links need longer for that cannot do it, whatever it acknowledges.
The other two points could be mended only by stopping input for good while clients are behind, which any client's policy could then cause. They were not tried.

`END=1 TERMS=600 flood_outruns_export.py` shows the first point, and is expected to fail. Its control passes.
