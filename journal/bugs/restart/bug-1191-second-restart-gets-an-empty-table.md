# Bug 1191: a PE whose first new connection broke was sent End-of-RIB for an empty VPN table

**Who found it.** A tester of the fixes to the address families.

**How it showed.** On its second connection after a graceful restart, End-of-RIB came after 0 of 200 routes (`second_restart_gets_an_empty_table.py`).

**The cause.** The fix of bug 922 took an awaited End-of-RIB to mean that the memberships were kept. A second loss drops them, and awaits the marker again. No release had this.

**The fix.** A loss notes the epoch below which memberships are dead, if they were complete. They count as kept only while that epoch stands.

**The test.** The last row of `bug_922_a_restarting_peers_stale_memberships_stand_in_for_its_new_ones`.

**The cost.** A hand-over does not carry that note, so a PE that restarts across one can still wait for `rt_constrain.wait`.
