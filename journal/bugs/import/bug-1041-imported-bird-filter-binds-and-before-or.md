# Bug 1041: `import` bound BIRD's `&&` before `||`

**Who found it.** A tester of migration.

**How it showed.** A transit got a /32 that BIRD filters.

**The cause.** BIRD gives both one rank.

**The fix.** They are read from the left.

**The tests.** `bird_reads_and_and_or_from_the_left`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_bird_filter_binds_and_before_or.py`.

**The cost.** None.
