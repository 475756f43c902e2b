# Bug 1110: a feed that was withdrawn on a live session froze half a topology

**Seen.** A tester of real routers and connectors found it. Two clusters exchanged BGP-LS, and the producer's sessions ended a second apart. Living PEs lost their routes until a feed returned.

**Cause.** Costs were published from the middle of the withdrawal, and then kept as the last.

**Fix.** A read during which more routes are withdrawn is repeated, for up to a second. If a producer's session turns out to go on without routes, the writer returns to the topology from before that run of losses.

**Test.** `second_cluster_freezes_half_an_igp.py`.

**Cost.** A slow withdrawal can still cause a gap. A router that really died in the 5 s before is restored too. The earlier topology is in the writer's memory, so a failover in between loses it.
