# Bug 1155: a hand-over forgets who was cut off

**Who found it.** A tester of this round's fixes.

**How it showed.** Bug 928 shows if an upgrade falls into the outage.

**The cause.** The hand-over format lacks the outages.

**The fix.** Not tried.

**The test.** The case `hand_over_forgets_who_was_cut_off`.

**The cost.** None.
