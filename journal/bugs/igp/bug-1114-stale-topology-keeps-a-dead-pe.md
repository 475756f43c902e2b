# Bug 1114: long-lived stale BGP-LS routes kept a dead PE in use

**Who found it.** A tester of real routers and connectors.

**How it showed.** A second cluster passed on its lost producer's topology. Its copies took the place of the links that the sound producer withdrew.

**The cause.** LLGR_STALE was not looked at.

**The fix.** Every route with LLGR_STALE is ignored. That is safe since [an unreachable next hop only loses](../../unreachable-next-hops.md).

**The test.** `stale_topology_keeps_a_dead_pe.py`, also with `REFLECTED=1`.

**Tried.** Ignoring a router's stale routes once a live route told of that router withdrew living PEs while a stale table was refreshed (1162). The patch is `experiments/igp-guesses.patch`.
Then a stale route was ignored only if a directly connected iBGP producer had withdrawn it, and the log kept 4,096 hashes of such routes. That missed producers behind a reflector, and caused 1502.
