# Bug 960: one router's death on broadcast links froze the costs

**Seen.** A tester of the connectors found it. Of ten routers one died, and `show igp` said that over a third of 26 had vanished.

**Cause.** Pseudonodes were counted.

**Fix.** They are told by the length of their id, and left out.

**Test.** `pseudonodes_are_no_routers` in `outside/topology/tests.rs`, and `one_dead_router_freezes_the_igp.py`.

**Cost.** `stratus_igp_routers` falls where there are pseudonodes.
