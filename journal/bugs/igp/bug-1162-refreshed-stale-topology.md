# Bug 1162: refreshing a stale topology withdrew living PEs

**Seen.** A tester of the fixes in the IGP found it. A producer behind a second cluster returned and sent the same table. Up to 20 of 20 PEs lost their routes.

**Cause.** The fix of 1114 dropped all stale routes of a router once one was fresh.

**Fix.** That is removed.

**Test.** `refreshed_stale_topology_withdraws_pes.py`.

**Later.** Stale routes are ignored again, since [an unreachable next hop only loses](../../unreachable-next-hops.md). That brought this bug back in a milder form, as [1920](bug-1920-refresh-demotes-living-pes.md).
