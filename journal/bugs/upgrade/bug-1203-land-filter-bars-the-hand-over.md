# Bug 1203: a switch's "land" filter barred the hand-over

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** The command blamed IP source guard.

**The cause.** The probes of [bug 992](bug-992-hand-over-to-a-dead-data-path.md) had the same source and destination.

**The fix.** They were taken out.

**The test.** The case `land_filter_bars_the_hand_over`.

**The cost.** That bug is open again.
