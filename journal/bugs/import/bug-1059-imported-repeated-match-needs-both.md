# Bug 1059: a repeated `match` of FRR's was joined with the first

**Who found it.** A tester of migration.

**How it showed.** Denied routes were accepted.

**The cause.** FRR replaces a statement by a later one of its kind.

**The fix.** So does `import`.

**The tests.** `a_later_statement_of_frrs_replaces_one_of_its_kind`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_repeated_match_needs_both.py`.

**The cost.** None.
