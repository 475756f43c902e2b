# Bug 936: two clusters that restarted together left a gap

**Who found it.** A tester.

**How it showed.** PEs dropped the routes of the other cluster.

**The cause.** Each took the other's silence for a whole table, while it deferred its own.

**The fix.** Restarting peers get routes once their own table has paused, and End-of-RIB first. The others wait for their End-of-RIB. See [the design](../../end-of-rib-waits.md).

**The test.** `a_restarting_peer_gets_end_of_rib_first_and_the_others_wait_for_its_own`, and the case `two_clusters_restart_with_a_gap`.

**The cost.** A second vote.
