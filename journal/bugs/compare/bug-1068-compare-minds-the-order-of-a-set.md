# Bug 1068: `compare` minded the order of an AS_SET

**Who found it.** A tester of migration.

**How it showed.** {9,8} and {8,9} differed.

**The cause.** Paths were compared as text.

**The fix.** Sets are sorted first.

**The tests.** `an_as_set_has_no_order` fails without the fix. The case is `compare_minds_the_order_of_a_set.py`.

**The cost.** None.
