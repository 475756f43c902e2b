# Bug 1631: a restore took a second address that had been given up

**Who found it.** A tester of the operator's tools, by reading.

**How it showed.** In a unit test: the backup had no `second_address` for a node any more, and an outdated file brought it back.

**The cause.** The fix of bug 1462 refused only if the backup had another one.

**The fix.** It refuses in both cases.

**The test.** `a_restore_refuses_a_second_address_that_was_given_up`.

**The cost.** None.
