# Bug 2240: first tables never end while VPN tables are loaded

**How it showed.** With decider lanes, `services` took 18.2 s to connect and not 16.2, sent 7.3 GB between nodes and not 5.4, and a node took 2,236 MiB and not 2,035.

**Cause.** Backlogs had a fixed share of each step of export, and the thread applied at least one batch between two steps. Lanes made batches three times as large.
So first tables were encoded at 6 to 12 MB a second while the table grew by 13. A seventh of the PEs, which had begun a moment late, never reached the end of theirs.
Their views pinned an old value for every route, and after the load the whole table was encoded twice more. With batches of the old size all had caught up after five seconds.

**Fix.** While VPN tables grow, backlogs get four times the work that the new routes have taken in that step. [The journal](../../first-thread.md) has the trace and the figures.

**Test.** `a_first_table_outruns_a_load_whose_batches_are_large` in `rib/src/export/tests/targets.rs`.
