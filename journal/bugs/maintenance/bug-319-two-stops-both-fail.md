# Bug 319: Two `cluster stop` at once both fail, although the cluster stops, and nobody is told which node is left

**Who found it.** A tester of the operator's tools.

**How it showed.** Two operators ran `cluster stop --force` at once, on two nodes. The cluster stopped, but both commands failed, and nobody learned that a paused node was left (`two_stops_both_fail`).

**The cause.** Each node obeyed the other's order, and exited without waiting for the command that it was running itself.

**The fix.** A process outlives its own `cluster stop`, whether another node's order or SIGTERM ends it.

**The test.** `a_node_that_another_stops_lives_until_its_own_stop_is_answered`.

**The cost.** Such a node exits a second or so later.
