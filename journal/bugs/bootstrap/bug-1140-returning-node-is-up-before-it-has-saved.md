# Bug 1140: a returning node was `up` before it had saved what it missed

**Who found it.** A tester of the fixes of bugs 974 to 989.

**How it showed.** With a slow disk, its backup lacked a confirmed change for up to 2 s.

**The cause.** The fix of [bug 974](bug-974-backup-of-an-up-node-is-stale.md) gave every save 2 s, but only a change waits that long.

**The fix.** A node that is out of service reports its disk at once if that lacks the configuration or the drains in force.

**The test.** `a_node_that_returns_is_reported_until_it_has_saved_what_it_missed`, and the case `returning_node_is_up_before_it_has_saved`.

**The cost.** Such a node can be `unsaved` for a moment after its start.

**Wrong guesses.** That copying its replicas would always take a node longer than a save.
