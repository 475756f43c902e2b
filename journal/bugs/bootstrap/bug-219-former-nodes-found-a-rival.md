# Bug 219: former nodes that were wiped founded a rival

**Who found it.** A tester of disks and recovery.

**How it showed.** Both first nodes had been replaced. Their machines were wiped, booted with their old file, and founded a second cluster.

**The cause.** Neither side had the other's addresses, so nobody called anybody.

**The fix.** The history names the last 64 removed nodes, and every node calls them once a second. They heed that as in [bug 216](bug-216-refusal-is-no-absence.md).

**The test.** `former_nodes_that_are_wiped_heed_them_too`, `it_names_the_nodes_that_were_removed_…`, the model of lists, and the case `former_nodes_found_a_rival`.

**The cost.** That of bug 216.
