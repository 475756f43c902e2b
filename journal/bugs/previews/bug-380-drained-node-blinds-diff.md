# Bug 380: while a node was drained, `diff` said "No session is reset" for a change that closed a feed

**Who found it.** A tester of the operator's tools.

**How it showed.** [Bug 260](bug-260-diff-misses-long-refused-routes.md)'s case, after a drain of one node of three.

**The cause.** The forecast added up all copies of the routes, and divided by three. With fewer copies it missed a third of them, and so all that import refused.

**The fix.** Each route is counted once, by its session's owner. If some slot's routes are still unknown after a second, the answer is `May end`.

**The test.** `a_forecast_counts_each_route_once_however_many_copies_it_has`, and the case `drained_node_blinds_diff`.

**The cost.** A new question between nodes. During a takeover a change of import may wait a second.
