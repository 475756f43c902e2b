# Bug 1110: a feed that was withdrawn on a live session froze half a topology

**Seen.** A tester of real routers and connectors found it. Two clusters exchanged BGP-LS, and the producer's sessions ended a second apart. Living PEs lost their routes until a feed returned.

**Cause.** Costs were published from the middle of the withdrawal, and then kept as the last.

**Open.** A read during which more routes are withdrawn is now repeated, for up to a second. A slower withdrawal looks like failures in the IGP.

**Tried.** Going back to the topology from before the losses, once the producer had no routes left. That revived routers that had really died (1161, 1164). The patch is `experiments/igp-guesses.patch`.

**Test.** `second_cluster_freezes_half_an_igp.py`.
