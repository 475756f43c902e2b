# Bug 1781: beside 1,700 slow clients, a restarted node did not rejoin

**Seen.** The node was still `joining` after 40 s, prompt clients' p99 was 11 to 15 s, and joining clients had no table after minutes. [Bug 1081](bug-1081-slow-rejoin-beside-slow-clients.md) had been mended only at a small size.

**Cause.** The ranges of [bug 1780](bug-1780-many-talkers-never-converge.md) filled the threads. Churn then waited for slow readers' backlogs, and the joiner took its busy donors for full links.

**Fix.** Light churn waits for no backlog, a backlog's ranges are coalesced, and a joiner fetches larger pieces in fewer lots. [The design](../../ranges-in-a-crowd.md) has the figures and what is left.

**Test.** `the_backlogs_of_a_thousand_peers_under_churn_stay_within_the_nodes_ranges` counts 80,000 pins at 4833e38c, and allows 54,000.
Also `only_bulk_work_waits_a_second_for_stragglers_if_over_a_quarter_are_behind_by_our_fault` and `a_busy_donor_is_not_taken_for_a_queue`.
