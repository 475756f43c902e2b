# Bug 1920: refreshing a stale topology moved traffic off living PEs

**Who found it.** A tester, by giving the routes of [bug 1162](bug-1162-refreshed-stale-topology.md)'s case a backup. No release has it.

**How it showed.** A producer behind a second cluster returned and sent the same table. All 20 PEs lost to their backups until their prefixes had been refreshed.

**The cause.** The fix of 1114 ignores every route with LLGR_STALE. A reflector refreshes those one by one on a session that is long up, so the first half passed for the IGP.

**The fix.** The costs stay while the stale routes become fewer and the fresh ones are still fewer than those of the last costs, until 10 s pass without progress.
A death beside stale copies only adds to them, so it is followed at once. A flapping route is no progress.

**What is left.** The counts are not in the log. After a failover in the middle of a refresh, its rest can still move traffic to backups.

**The test.** `refreshed_stale_topology_withdraws_pes.py`, and `bug_1920_a_refresh_is_awaited_but_no_death_or_flap_beside_stale_copies`.
