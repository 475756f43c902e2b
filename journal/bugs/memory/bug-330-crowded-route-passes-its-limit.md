# Bug 330: The limit of 4,096 paths to a route is applied only at 4,608

**Who found it.** A tester of the clients.

**Promise.** O22. docs/configuration.md: a peer gets a Cease if "a route has over 4,096 paths from all peers together, and it has most of them, and more than eight".

**Trigger.** Five ADD-PATH peers send 4,560 paths to one prefix.

**Seen.** Nobody is closed. 3 runs of 3. In the control, with 4,640, the largest gets its Cease.

**Cause (read).** `Store::note_added` (crates/rib/src/select/crowds.rs) looks only at multiples of 512 above the limit.

**How ordinary.** Rare, and harmless. The sentence could be mended instead.

**The fix.** It looks at the first path beyond the limit, and at every 512th after that.

**The test.** The test of crowded routes in `select/tests/floods.rs` now also asks for that path, and the case `crowded_route_passes_its_limit`.

**The cost.** None.
