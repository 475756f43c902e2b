# Bug 1110: a feed that was withdrawn on a live session froze half a topology

**Who found it.** A tester of real routers and connectors.

**How it showed.** Two clusters exchanged BGP-LS, and the producer's sessions ended a second apart. Living PEs lost their routes until a feed returned.

**The cause.** Costs were published from the middle of the withdrawal, and then kept as the last.

**The fix.** A read during which more routes are withdrawn is repeated, for up to a second. A slower withdrawal, in the order of a hash table or of the NLRI, leaves routers that are still reached but have lost their Node NLRI. No IGP does that, so the costs then stay until their number has not grown for 25 s. A producer behind a reflector is now also awaited like [a peer](bug-1117-feeds-that-end-in-turn.md), by its ORIGINATOR_ID.

**The test.** `bug_1110_routers_that_are_reached_do_not_lose_their_node_nlri`, `second_cluster_freezes_half_an_igp.py` and `slowly_withdrawn_table_takes_living_pes.py`.

**The cost.** If a policy begins to reject Node NLRI, the costs stay for 25 s.

**The rest.** A withdrawal that takes links or prefixes first, or goes router by router (`ORDER=routers`). Each step of the last is byte for byte what a producer sends when that router dies (RFC 9552 section 5.9), and K10 wants that followed within a second. Only the end tells the two apart, and not where the real deaths stopped. The first few routes of any withdrawal may pass in the same way. So those routers do count as dead, but [an unreachable next hop only loses](../../unreachable-next-hops.md).

**Tried.** Going back to the topology from before the losses, once the producer had no routes left. That revived routers that had really died (1161, 1164). The patch is `experiments/igp-guesses.patch`.
