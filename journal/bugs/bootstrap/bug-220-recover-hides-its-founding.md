# Bug 220: `cluster recover` founded a cluster, and said only "n2 is running"

**Who found it.** A tester of disks and recovery.

**How it showed.** A named node booted while the command worked, and joined the new cluster. The error was that of a refusal, after which nothing has changed.

**The cause.** Each later error had to mention the founding by itself, and one did not.

**The fix.** All that follows the founding is one function, whose every error is told of it in one place, with what to do. A change on trial is rolled back first.

**The test.** `a_recovery_that_a_named_node_joins_says_…`, and the case `recover_hides_its_founding`.

**The cost.** None.
