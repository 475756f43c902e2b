# Bug 188: a copy that had been dropped could end a session

**How it showed.** As a doubt about [bug 163](../health/bug-163-lost-copy-not-reported.md), and then with two workers in a unit test. A standby is dropped from a slot, and its parser fails before it has seen that map.
The owner reset the session, although every copy that counted had its routes. It has not shown on real processes.

**Cause.** The owner checked only the slot's epoch, which stays when a standby goes.

**Fix.** It ignores such a report from a node that its map does not give the slot. A copy repeats the report at each tick, so none is lost to an owner whose map is behind.

**Test.** `a_copy_that_has_been_dropped_ends_no_session` fails without it.

**Cost.** None.

**Wrong guess.** That a node which stalls, is taken out of service and wakes to a false alarm would do the same. That case passed without the fix.

**A second reader** saw the test fail without the fix. Only read, with nothing found: a joiner's report still counts, and a copy that is dropped and named again without having noticed is heard at its next tick.
