# Bug 904: clients lose their default route while `default_originate` is added

**Found** by a tester of export.

**Seen.** One change added `default_originate` and rejected the upstream's default. Clients were sent a withdrawal, and the originated route up to 2.1 s later.

**Cause.** During a change, the originated route went by the policy version of the table's default route. A withdrawn route has no version, so the oldest in force counted.

**Fix.** The originated route no longer depends on the table. During a change it is that of the newest version that has one. So it begins before any shard can act on its version, ends only when
all shards have left that, and never goes back. Letting withdrawals carry a version would have changed the log, the copies and the undo entries for one route.

**Cost.** A change that alters the originated route walks the table at its beginning too, once for each update group.

**Test.** `our_default_route_replaces_one_that_the_same_change_takes_from_the_table`, and `own_default_comes_after_a_gap.py`.
