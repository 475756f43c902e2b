# Bug 1901: heavy churn outran export

**Seen** by a tester of the fix of [bug 1781](../export/bug-1781-rejoin-in-a-crowd.md), before any release. A feed sent 600,000 new routes, and replaced some in every seventh UPDATE. Clients lacked routes for over 150 s after input was quiet (P3). At 4833e38c that was 0.1 s.

**Cause.** Such input counts as churn, and that fix let all churn pass clients' backlogs.

**Fix.** A peer's churn is bulk work while it has had over 32,768 changes beyond 4,000 a second (`session/backlog.rs`). The rest then took 0.2 s.
So each peer can be that many changes further ahead of export than at 4833e38c.

**Test.** `churn_is_bulk_work_only_while_it_is_heavy`, and `flood_outruns_export.py` with `CHURN`.
