# Bug 1450: a hand-over from 0.2.0 ignored the second path

**Who found it.** A tester of the operator's tools.

**How it showed.** The first path failed at the commit, neither cluster spoke, and all sessions expired.

**The cause.** The fix of bug 1127 takes the old nodes' addresses from their status, where 0.2.0 names no second ones.

**The fix.** The command fills them in from the file of `--from`.

**The test.** A hand-over with 0.2.0 is now refused, and this fix is gone: `hand_over_refuses_0_2_0.py`.

**The cost.** None.
