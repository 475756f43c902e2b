# Bug 1128: all machines were replaced by ones that could not save

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** `wait --redundant` returned each time, and after a loss of power no disk had the configuration.

**The cause.** That of [bug 974](bug-974-backup-of-an-up-node-is-stale.md).

**The fix.** The same.

**The test.** The case `replaced_machines_never_save`, and the tests of that bug.

**The cost.** None.
