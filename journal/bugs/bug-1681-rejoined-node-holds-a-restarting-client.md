# Bug 1681: a rejoined node held a restarting client

**Who found it.** A tester of the fix of [bug 1580](bug-1580-restarting-client-outruns-a-table.md), which caused it. No release has it.

**How it showed.** A node restarted while a source was awaited. The restarting clients that it owned had no End-of-RIB after 45 s.

**The cause.** Each node found for itself whether a vote was due. That one had missed the first vote, and so was alone in wanting the second.

**The fix.** A node that needs a vote says so in the log, and only then do the nodes stop waiting for sources, all of them.
To tell a joiner what the first vote covered would have left other ways for the nodes to differ.

**The test.** `a_node_that_has_missed_the_first_vote_has_the_others_vote_again`, and the case `rejoined_node_holds_a_restarting_client`.

**The cost.** A new field in the map.
