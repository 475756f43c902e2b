# Bug 454: adding nodes to a cluster that is nearly full can have idle feeds closed

**Who found it.** A tester of the operator's tools. [Bug 385](bug-385-zones-close-idle-feeds.md) had left it.

**How it showed.** Eight nodes in four zones were 53% full of long attributes, which is near their limit. Four nodes were added, to one zone or one to each. `apply` said "No session is reset", and five of 36 idle feeds were closed (P7).
At 49% none was in our runs, though the tester saw it there.

**The cause.** An addition moves nearly all work, and old nodes hold their old copies until the new ones are whole. With uneven zones some also end fuller than they were.

**What failed.** Bug 385's first fix refused such additions outright, and charged old nodes for their old and new shards too. A full cluster could then be given no node, nor a dead one's replacement.

**The fix.** Every addition is held against the forecast, with each node's old and new copies of sessions together, and its shards at rest. Three nodes hold every session already, so they can always be given a fourth.
A larger cluster that is refused can raise its budget, or use the new `node add --force`. To avoid the peak altogether, the leader would have to order the moves by the nodes' room, or move less.

**The test.** `nodes_that_are_short_of_memory_can_be_given_another_by_force_…`, and the case `growth_closes_idle_feeds`.

**The cost.** The forecast takes the worst order of moves, so it also refuses additions that would have gone well. Nodes that start one after another are judged as one step.
