# Bug 953: a border router that redistributed the root's loopback became the root

**Seen.** A tester of the connectors found it. Living PEs' routes were withdrawn, while `show igp` named the old root. A replaced router's old LSP could win too.

**Cause.** The advertiser with the lowest metric in any instance was the owner, alive or not.

**Fix.** A router whose router id is the address wins. Otherwise a router's own prefix beats one from another area, and that beats an external one. With several instances, external advertisers and the borders between them never count. Among equals a living one is chosen.

**Test.** `a_border_that_redistributes_a_loopback_is_not_its_router` and `a_replaced_router_is_not_the_root` in `outside/topology/tests.rs`, and `another_advertiser_becomes_the_root.py`.

**Cost.** With several instances, a root whose loopback is only redistributed, and is not its router id, is no longer found. A border with another system id, no flags and no router ids cannot be told from the owner.
