# Bug 1336: areas of one or two routers left with their producers

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Six such feeds ended in turn, and 500 of 600 routes were withdrawn until one returned.

**The cause.** The wait of [bug 1117](bug-1117-feeds-that-end-in-turn.md) needed a loss of more than two routers, so that the death of a PE that is also a producer was followed at once.

**The fix.** Evidence tells the two apart. A small loss is awaited too, unless each link to the lost routers has a *witness*: a producer that goes on, is known to have the same node in the same area, and lacks the link.

**The test.** `bug_1336_a_link_that_leaves_with_its_producer_needs_a_witness`, `small_areas_leave_with_their_producers.py`, and for the other side `dead_producer_is_followed_at_once.py`.

**The cost.** If a PE dies that was its area's only producer, the costs stay for 25 s. So they do if a producer dies during a failover of the computing node.

**The rest.** Producers that stay away for over 25 s (`AWAY=1`). An area that has died with its producers sends the same bytes, none, and P3 wants its next hops gone within 30 s. Only the producer can say beforehand that it will return, and that is graceful restart (`REMEDY=1`). So the area does count as dead, but [an unreachable next hop only loses](../../unreachable-next-hops.md).
