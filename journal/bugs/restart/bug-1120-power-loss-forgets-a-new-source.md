# Bug 1120: a loss of power forgot a new source

**Who found it.** A tester.

**How it showed.** A source of 0.5 s was not awaited.

**The cause.** The list is saved in the background, and rested 1 s after each save.

**The fix.** [A peer's first route waits for the disks](../../first-route-waits-for-disks.md). Saving additions without the rest had left about 0.35 s.

**What is left.** The wait ends after a second, so most disks must not be slower than that.

**The test.** The case `power_loss_forgets_a_new_source`, also with `AFTER_S=0`, and `bug_1120_a_first_route_waits_for_most_disks_or_for_a_second`.
