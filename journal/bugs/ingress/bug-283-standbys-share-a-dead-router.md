# Bug 283: With two routers on the segment, one that loses its uplink ends sessions that other nodes could serve

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault of one node, port, link or zone, whole or partial, ends a session whose peer a connected majority can still reach", and
"`stratus show cluster` says what is wrong". Its only exception is a peer's flow that is "dropped before it reaches any node". docs/configuration.md lets each node name its own `gateways`.

**Trigger.** Six nodes under `link`. n0 to n2 name one router, and n3 to n5 another. The cable from the first router to the peers' network is cut. It still answers ARP, and still sends probes back onto the segment.
The peers' packets come by the second router, and three nodes reach them through it.

**How it showed.** The sessions of n1 and n2 go on. Both of n0's end after 8.8 s, by the peers' hold timers (9 s). `show cluster` blames the doors of four nodes, one of them behind the sound router, and no session moves.
3 of 3 runs failed. With the routers named in turn (`CONTROL=1`) it passed, and so it did with no cut (`CONTROL=2`). Five nodes in three zones, three of them behind the first router, lost 3 of 18 sessions in one run.

**The cause.** Under `link` no probe goes beyond the router, so the only remedy is the detour, and `Outlet::standby_for` (node/src/sessions/outlet.rs) tries only the slot's
two standbys. `next_in_ring` (cluster/src/safety/state/layout.rs) picks those by zone and by the order in the file, without regard to gateways, so all three copies of n0's slots send through the dead router. Nothing ever tries a fourth node.

**The fix.** If no standby names another gateway than the owner, a stalled session is also tried from a node that does (`outlet::relays`). Any node may send committed bytes (I2).

**The test.** `a_stalled_session_is_tried_behind_another_router_if_no_standby_is` in `sessions/outlet.rs`, and the case `standbys_share_a_dead_router`.

**The cost.** In such a deployment the second standby's turn comes one timeout later.

**What is left.** No probe goes beyond a router, so `show cluster` shows these sessions as detoured, and does not name the router.
