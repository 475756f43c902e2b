# Bug 1207: the cases `rival_stops` could not set up their split brain

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** Their mistaken recovery was refused.

**The cause.** The fix of [bug 993](../upgrade/bug-993-forgotten-shadow.md) heard the real cluster.

**The fix.** The cases assert that refusal, and repeat the command with the peer interface down. Their other checks are unchanged.

**The test.** `wrong_disks.py rival_stops`.

**The cost.** None.
