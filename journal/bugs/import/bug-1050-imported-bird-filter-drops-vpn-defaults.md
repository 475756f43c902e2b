# Bug 1050: BIRD's test of a single prefix matched VPN routes

**Who found it.** A tester of migration.

**How it showed.** Customers' default routes were rejected.

**The cause.** Our `prefix` holds in every family that has prefixes.

**The fix.** The test gets BIRD's families. For all three routers, a test of the prefix is listed if it meets EVPN, flowspec or the like.

**The tests.** `birds_tests_of_a_prefix_hold_in_birds_families`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_bird_filter_drops_vpn_defaults.py`.

**The cost.** None.
