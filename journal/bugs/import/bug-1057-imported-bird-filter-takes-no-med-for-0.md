# Bug 1057: an imported BIRD filter took a missing MED for 0

**Who found it.** A tester of migration.

**How it showed.** `if bgp_med != 0 then reject` accepted routes without a MED.

**The cause.** To BIRD it equals no number.

**The fix.** The tests that differ also ask for the attribute. Arithmetic on a missing MED rejects the route, as BIRD 2.0.12 does.

**The tests.** `to_bird_a_missing_med_is_not_0`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_bird_filter_takes_no_med_for_0.py`.

**The cost.** None.
