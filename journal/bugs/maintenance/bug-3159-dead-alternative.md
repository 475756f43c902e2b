# Bug 3159: a drain counted a stale or unreachable alternative

**Mended.**

**Who found it.** A tester who followed up leads from reading the code.

**How it showed.** The backup had died, and its route was stale, long-lived stale or without a reachable next hop. The drain gave the all-clear, and in one variant moved the client from the living PE to the dead one.

**The cause.** Any best path from another peer counted.

**The fix.** Only a fresh and reachable path counts, and a drain that would make a stale path win is refused. [The design](../../drain-all-clear.md).

**The test.** The search `a_drain_lists_just_the_routes_that_some_client_then_lacks`, and the case `drain_counts_a_dead_alternative.py`, which alone covers unreachable next hops.

**The cost.** Staleness is known by session, so all routes of a peer count as stale until its End-of-RIB, or the end of its refresh.
