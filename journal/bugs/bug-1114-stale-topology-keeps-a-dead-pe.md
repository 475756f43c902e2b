# Bug 1114: long-lived stale BGP-LS routes kept a dead PE in use

**Seen.** A tester of real routers and connectors found it. A second cluster passed on its lost producer's topology. Its copies took the place of the links that the sound producer withdrew.

**Cause.** LLGR_STALE was not looked at.

**Open.** Behind a reflector, nothing says when a returning producer's table is whole.

**Tried.** Ignoring a router's stale routes once a live route told of that router. That passed the script, but withdrew living PEs while a stale table was refreshed (1162). The patch is `experiments/igp-guesses.patch`.

**Test.** `stale_topology_keeps_a_dead_pe.py`.

**What may work.** Remember each route that a directly connected producer has withdrawn, and ignore its stale copies. That is not safe for a reflector, whose own copy may only have gone stale.
