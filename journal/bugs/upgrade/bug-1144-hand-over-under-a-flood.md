# Bug 1144: a hand-over under a flood did not catch up in time

**Who found it.** A tester of the fixes of bugs 974 to 989.

**How it showed.** `upgrade_by_hand.py flood apart 1 3` failed in nine runs of nine, and with release 0.2.0 in none of six.

**The cause.** Probably the build. Builds for quick testing had `opt-level = 2` and no LTO, and the case is a race between the flood and the copy. With the
release profile, 6a4c1412 passed, and 0.2.0 with `opt-level = 1` failed in the same way. That is one run of each, on a busy machine.

**The fix.** None. In the run that passed, two seals took 446 and 745 ms, where the tester saw 9 to 19 ms with 0.2.0. That is not explained.

**The test.** That case.

**Wrong guesses.** That the two calls to the control thread for each request, from bug 984, slowed the copy: it still failed with one in 100 ms. And that the
limit of 2^20 changes for a stream was missed: it still failed with that back, and the limit was kept.
