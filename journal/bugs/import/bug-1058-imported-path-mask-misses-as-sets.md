# Bug 1058: imported path masks missed AS_SETs

**Who found it.** A tester of migration.

**How it showed.** `[= * 666 =]` did not match `1 {666}`.

**The cause.** An item's expression could not take a set's braces.

**The fix.** Each item matches one word of the path's text, which is a number or a whole set.

**The tests.** `an_as_set_is_one_item_of_birds_path_mask`, in `crates/migrate/tests/exact`, fails without the fix. The case is `imported_path_mask_misses_as_sets.py`.

**The cost.** The expressions are longer.

**Not covered.** What Junos makes of a set is not known to us, so its expressions are as they were.
