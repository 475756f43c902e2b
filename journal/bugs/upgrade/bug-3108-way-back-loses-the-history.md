# Bug 3108: going back to 4833e38c dropped the history, and made a change on trial permanent

**Mended.**

**Who found it.** A tester of upkeep.

**How it showed.** After a node had once had a DNS name, the hand-over to 4833e38c succeeded without a word. No earlier version was left there, and a pending rollback never came.

**The cause.** That release cannot read a name among the former nodes, and takes any history that it cannot read for an empty one.

**The fix.** A hand-over with a release before 0.3.0 is refused, with the way to go. Disks and backups of those releases open as before.

**The test.** `hand_over_refuses_earlier_releases.py` has the refusal. `way_back_from_names_loses_the_history.py` now goes back to 0.3.0, and loses nothing.

**What is left.** The command of 0.3.0 still has this bug on its own way back to 4833e38c.
