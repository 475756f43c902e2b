# Bug 3142: the drained PE's own route counted as its alternative

**Mended.**

**Who found it.** A tester of everyday operation.

**How it showed.** A single-homed PE's route also came through a second reflector. The drain gave the all-clear, while the client's only route still led to the PE.

**The cause.** Only the address of the path's session was compared.

**The fix.** A path leads to the router if it has one of its sessions, its ORIGINATOR_ID or one of its next hops. [The design](../../drain-all-clear.md) says which next hops those are.

**The test.** The search `a_drain_lists_just_the_routes_that_some_client_then_lacks`, and the case `drain_counts_the_peers_own_route_as_an_alternative.py`.

**The cost.** Two routers that share an anycast next hop are no alternatives for each other, as nothing in BGP shows that both have it.
