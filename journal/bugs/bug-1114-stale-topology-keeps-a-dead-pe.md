# Bug 1114: long-lived stale BGP-LS routes kept a dead PE in use

**Seen.** A tester of real routers and connectors found it. A second cluster passed on its lost producer's topology. Its copies took the place of the links that the sound producer withdrew.

**Cause.** LLGR_STALE was not looked at.

**Fix.** A stale route counts only if no live route tells of that router in that area. If all are stale, the costs are frozen, with that reason. Our own long-lived stale routes follow the same rule, and no longer freeze the costs beside a live producer.

**Test.** `a_stale_link_does_not_replace_one_that_a_live_producer_has_withdrawn`, and `stale_topology_keeps_a_dead_pe.py`.

**Cost.** An area that is known only from stale routes stays as it was, while `show igp` says `current`.
