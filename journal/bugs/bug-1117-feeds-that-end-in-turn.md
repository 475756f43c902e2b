# Bug 1117: producers that ended in turn left half an IGP

**Seen.** A tester of real routers and connectors found it. Eight sessions of four areas ended within 4 s. Half of the PEs lost their routes until a feed returned.

**Cause.** Each area's loss was under a third, and was published.

**Fix.** When over two routers vanish with a producer's session, the topology from before is kept for 90 s. It is restored if no producer is left by then.

**Test.** `feeds_that_end_in_turn_leave_half_an_igp.py`.

**Cost.** The routes are still withdrawn until the last session ends. An area that loses only its own producers still counts as gone.

**Not chosen.** Doubting every such loss. A site that dies with its producers sends the same bytes, and would keep its dead next hops for five minutes.
