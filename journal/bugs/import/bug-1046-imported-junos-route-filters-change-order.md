# Bug 1046: Junos's route filters of one prefix changed their order

**Who found it.** A tester of migration.

**How it showed.** Every route was rejected. No Junos was run.

**The cause.** Rejecting filters were always written first.

**The fix.** Each leaves out what an earlier filter of its prefix has decided otherwise.

**The tests.** `junos_tries_the_route_filters_of_one_prefix_in_order`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_junos_route_filters_change_order.py`.

**The cost.** None.
