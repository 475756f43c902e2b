# Bug 976: the restart of a node that was no voter ended every session

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** A single node was given a second, whose disk was full. When that one restarted, the first lost its majority.

**The cause.** That of [bug 975](../changes/bug-975-nodes-without-a-vote-undo-a-change.md): the added node had a vote in the log.

**The fix.** The same.

**The test.** `the_restart_of_a_node_that_never_saved_costs_the_first_node_nothing`, and the case `node_without_a_vote_stops_the_cluster`.

**The cost.** As for bug 975.
