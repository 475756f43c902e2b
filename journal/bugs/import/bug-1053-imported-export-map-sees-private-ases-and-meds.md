# Bug 1053: an imported outbound map saw private AS numbers and the MED

**Who found it.** A tester of migration.

**How it showed.** A private customer's prefix was no longer announced, and `set metric +10` sent 510.

**The cause.** FRR removes both before the map, and Stratus after the policy.

**The fix.** A map that can tell is listed.

**The tests.** `what_frr_does_around_an_outbound_map_is_listed_if_the_map_can_tell`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_export_map_sees_private_ases_and_meds.py`.

**The cost.** None.
