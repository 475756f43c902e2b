# Bug 223: nodes that were listed inline could not be removed

**Who found it.** A tester of disks and recovery.

**How it showed.** With `node = [{ … }]`, `cluster recover` founded a cluster and then failed. So did `node add` and `node remove`.

**The cause.** `Config::edit_nodes` took only an array of tables.

**The fix.** It edits an inline array too.

**The test.** `nodes_that_are_listed_inline_…`, and the case `recover_with_inline_nodes`.

**The cost.** None.
