# Bug 287: Beside `doors`, the service address is never tried on another node, though `on_link` peers use it

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault of one node, port, link or zone, whole or partial, ends a session whose peer a connected majority can still reach", and its row
"Under `link`, a door does not get a peer's packets, though probes pass | It is tried on another node. | 3 s".

**Trigger.** Five nodes, two ECMP `doors`, and `on_link` peers, which send to the service address itself. Its holder has none of the ECMP doors. Its port drops those peers' BGP packets, as in bug 33.

**How it showed.** Healthy nodes give up their doors in turn, and the faulty one keeps the service address throughout. All 8 `on_link` sessions end after 10 to 13 s.
3 of 3 runs failed. Without `doors` (`CONTROL=1`) the address moved to another node, and no session ended.

**The cause.** `used_doors` (node/src/steering/trial.rs) leaves the service address out as soon as there is a next hop of its IP version, because the router does not use it.
`on_link` peers do. So `Trials::accuse` blames the holders of the other doors, and `handle_silent` would ignore an accusation of the right node.

**Elsewhere.** `update_doors` (probes/mod.rs) has the same rule.

**The fix.** `used_doors` goes by the peer: one on the link uses the service address, and only the others use next hops. Probes through the router still go to next hops alone, as the router would spread one for the service address.

**The test.** `a_peer_on_the_link_accuses_the_holder_of_the_service_address` in `steering/trial.rs`, and the case `service_door_never_tried`.

**The cost.** None known.
