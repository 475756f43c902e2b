# Bug 932: `upgrade force` ended kept routes

**Who found it.** A tester of upgrades.

**How it showed.** The old cluster sent End-of-RIB on an empty table.

**The cause.** A silent cluster forgot its peers after 10 s.

**The fix.** Only a node in service of a speaking cluster forgets. A source that first came after the hand-over is still unknown to it.

**The test.** `a_silent_cluster_forgets_no_peer`, and the case `force_ends_kept_routes`.

**The cost.** Peers retired meanwhile are awaited.
