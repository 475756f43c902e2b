# Bug 1400: an old list of producers stopped a hand-over

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** Going back to a restarted cluster was refused, as routes differed.

**The cause.** The silent cluster awaited the producers of its own time (bug 1250).

**The fix.** A silent cluster deletes that list.

**The test.** `old_producers_stop_a_hand_over.py`.

**The cost.** None.
