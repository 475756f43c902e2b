# Bug 1043: `import` dropped FRR's handling of BLACKHOLE and GRACEFUL_SHUTDOWN

**Who found it.** A tester of migration.

**How it showed.** A blackholed /32 went to other eBGP peers.

**The cause.** FRR does both with no statement.

**The fix.** An eBGP peer's import begins with the policy `frr-defaults`. FRR acts after its route map, so a map that could tell the difference is listed.

**The tests.** `frr_heeds_blackhole_and_graceful_shutdown_from_ebgp`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_frr_leaks_blackhole_routes.py`.

**The cost.** A map that sets LOCAL_PREF for an eBGP peer is listed.

**A wrong guess.** The scenario `migrate` got two such lines, which were put down to LOCAL_PREF. A second reader found that they came from `*:*:*`, a pattern of large communities, and were false.
