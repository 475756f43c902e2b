# Bug 255: `show cluster` promises a failure that ends every session, while a node is drained

**Who found it.** A tester of the commands and the API.

**How it showed.** Three nodes. `node drain n2`; then n1 loses its link to the peers (`cut-peer-link`). Then n0 dies.
After the first two steps: "2 of 3 nodes up, degraded, and can take 1 more failure", and `stratus_failures_tolerated 1`. n0 is killed, and all 12 sessions
end by their hold timers. All slots and doors go to n1, which the cluster itself lists as not reaching the peers, while n2 is healthy, votes, and is given nothing.

**The cause.** The count took drained nodes for ones that could take work, which the layout never gives them.

**The fix.** [The forecast](bug-256-drain-to-deaf-doors.md) is run for each set of nodes that might fail, and memory counts too.

**The test.** `a_drained_node_is_not_counted_on_to_take_a_dead_ones_sessions`, and the case `tolerance_counts_drained`.

**The cost.** None. Whoever reads the number works it out, as sixteen nodes have 120 pairs.
