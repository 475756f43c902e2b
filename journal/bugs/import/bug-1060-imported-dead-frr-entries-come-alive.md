# Bug 1060: entries that match nothing on FRR dropped routes

**Who found it.** A tester of migration.

**How it showed.** `_64512-65534_` and an outbound `match peer` came alive.

**The cause.** Both mean something to Stratus.

**The fix.** Both are listed.

**The tests.** `frr_knows_no_interval_in_an_expression`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_dead_frr_entries_come_alive.py`.

**The cost.** None.
