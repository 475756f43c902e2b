# Bug 1048: an imported community list stripped NO_EXPORT

**Who found it.** A tester of migration.

**How it showed.** A route leaked to eBGP.

**The cause.** FRR spells well-known communities as words, so `[0-9]+:[0-9]+` spares them, and `*:*` does not.

**The fix.** An expression whose pattern covers a well-known community is listed, and the file is refused until the operator has dealt with it.

**The tests.** `an_expanded_list_of_frrs_keeps_its_kind`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_comm_list_strips_no_export.py`.

**The cost.** None.
