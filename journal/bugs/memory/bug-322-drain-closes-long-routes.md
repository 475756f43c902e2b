# Bug 322: An unforced `node drain` has idle feeds closed, on nodes whose share for routes is under half full

**Who found it.** A tester of the operator's tools.

**How it showed.** Four nodes with 256 MiB, 43 to 47% full of routes whose attributes take 1.2 KB. No peer sends anything more. `node drain n3`.
"n3 holds nothing, and can be stopped", status 0. One or two feeds get Cease 6/8 ("its oversized attributes took too much of the memory of n0"), are held down for 300 s, and their routes go.

**The cause.** The forecast knew the limit for growth, and not the one for oversized attributes.

**The fix.** [The forecast](bug-323-sigterm-skips-the-memory-check.md) counts those apart, and `RouteBytes::fits` has both limits. A test holds it against the code that closes peers.

**The test.** `a_node_stays_if_the_others_have_no_room_for_its_routes`, `work_that_the_cluster_expects_to_fit_closes_nobody`, and the case `drain_closes_long_routes`.

**The cost.** It errs towards refusing, as it also counts the peers that have under 1 MiB of such attributes.
