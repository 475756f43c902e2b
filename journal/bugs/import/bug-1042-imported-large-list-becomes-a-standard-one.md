# Bug 1042: an expanded list of large communities became a standard one

**Who found it.** A tester of migration.

**How it showed.** Forged large communities got in, and standard ones were deleted.

**The cause.** The kind came from the number of colons.

**The fix.** It comes from the list. A last `.*` stands for the remaining parts. An expression that does not fit is listed, as is a bare `*` and a wildcard that could span two communities.

**The tests.** `an_expanded_list_of_frrs_keeps_its_kind`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_large_list_becomes_a_standard_one.py`.

**The cost.** None.
