# Bug 1279: an imported eBGP map began with LOCAL_PREF 100

**Who found it.** A tester of the operator's tools.

**How it showed.** `set local-preference +10` gave 10 on FRR 8.4 and 110 here, so another path won.

**The cause.** In FRR 8.4's map a route from eBGP has LOCAL_PREF 0. Later releases add to the default instead.

**The fix.** As FRR's releases differ, no one translation is exact. In an eBGP peer's map, a relative `set local-preference`, or a match of 0 or 100, gets a line `not_imported_N`, unless an earlier entry sets the value for all routes.

**The tests.** `frr_has_no_default_preference_in_an_ebgp_peers_map` fails without the fix. The case is `imported_ebgp_preference_starts_at_100.py`.

**The cost.** The operator must look at such a map.
