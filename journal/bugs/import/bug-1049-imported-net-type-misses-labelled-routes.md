# Bug 1049: BIRD's `net.type` missed labelled routes

**Who found it.** A tester of migration.

**How it showed.** A 6PE filter let a /64 through.

**The cause.** NET_IP6 became the family `ipv6` alone.

**The fix.** It names the labelled family too.

**The tests.** `birds_tests_of_a_prefix_hold_in_birds_families`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_net_type_misses_labelled_routes.py`.

**The cost.** None.
