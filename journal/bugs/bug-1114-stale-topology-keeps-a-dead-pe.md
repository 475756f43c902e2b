# Bug 1114: long-lived stale BGP-LS routes kept a dead PE in use

Fixed in part.

**Who found it.** A tester of real routers and connectors.

**How it showed.** A second cluster passed on its lost producer's topology. Its copies took the place of the links that the sound producer withdrew.

**The cause.** LLGR_STALE was not looked at.

**The fix.** A stale route is ignored if a *witness* lacks it: a directly connected iBGP producer with a whole table, which is its originator, or has had that route, or has shared a link of the same node in the same area with its originator. The route then stays ignored until it is refreshed. The log keeps up to 4,096 such routes for the next computing node.

**The test.** `bug_1114_a_stale_copy_does_not_bring_back_what_a_producer_has_withdrawn`, and `stale_topology_keeps_a_dead_pe.py`.

**The cost.** The computing node keeps about 100 bytes for each BGP-LS route.

**What is left.** A sound producer behind a reflector (`REFLECTED=1`) or over eBGP is no witness. A reflector's own copies go stale and are refreshed one by one, with no End-of-RIB, and only best paths are read. Nor is a withdrawal seen that came before a cluster restart, or during a failover of the computing node, unless the copy has the same originator. Reading every peer's BGP-LS table would end the need to remember.

**Tried.** Ignoring a router's stale routes once a live route told of that router. That passed the script, but withdrew living PEs while a stale table was refreshed (1162). The patch is `experiments/igp-guesses.patch`.
