# Bug 281: Where the nodes' links share the peers' way, one link that loses large packets ends sessions

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault of one node, port, link or zone, whole or partial, ends a session whose peer a connected majority can
still reach. [...] Packets may be lost by size, direction [...]", and its row "Links between nodes that lose large packets | [taken out] | 1.4 to 3 s".
docs/routed.md: "that link loses large packets, or one family's | [packets flow again] after about 1 s".
Both deployments are the documents' own: examples/routed.toml gives each node an `address` in its rack's subnet, and docs/deployment.md says
"One interface will do for peers and nodes". The lab always gives the nodes a second network.

**Trigger.** The link from the spine into one rack loses packets of over 1,400 bytes (`MODE=link`: the one port of one node does). The peers whose sessions
that node owns then announce 200 routes each. No other peer sends much meanwhile.

**How it showed.** Probes find the fault, and the node loses its doors or routes. But it keeps its sessions, and is never taken out. None of the 800 routes arrives, and all
four of its sessions get NOTIFICATION 4/0 (hold timer) 21 s after they announced, with a hold time of 9 s. Meanwhile the two healthy racks (or doors) withdraw on trial in turn,
every 3 s. `show cluster` says "can take 1 more failure", and under `link` "peers' packets take the nodes' own link instead".
3 of 3 runs failed under `routed`, and 3 of 3 with `MODE=link`. With the same fault and a second network for the nodes (`CONTROL=1`) 3 of 3 passed, over both modes; with no fault (`CONTROL=2`) 1 of 1.
With two sources that churn throughout (40 UPDATEs of 1.5 KB a second), and the fault at the leader's rack, 3 of 15 runs lost a source's session, and one more held all UPDATEs up for 14 s.
With the loss in the other direction, or in both, 16 of 16 runs held.

**The cause.** The remedy for `NoIngress` is to carry the node's packets to it on `Lane::Packets`
(`Door::carry`, node/src/steering/door/mod.rs). That is one TCP connection across the same broken link, so the first large carried packet blocks it, and with it
every later ACK, KEEPALIVE and probe `Notice`. Nothing tells the failure detector of that lane: `ToApplying::Overdue` is reported only for `Lane::Feed` and `Lane::Journal`,
and `Membership::faulty_links` (cluster/src/member/membership/heartbeat.rs) otherwise looks at heartbeats and the log. Those lanes stay idle and small, since the stalled UPDATEs never reach
them. `Place::redial_if_dead` (stratus/src/links/mod.rs) does notice ("a connection to n0 gets no answer; making another lane=Packets", every 10 s), but only redials, and its
comment relies on the detector seeing the rest. As no ACK gets through, the peer is not told to send smaller segments either.
Under general churn another lane stalls too and the node is taken out, which is why the scenarios pass.

**Elsewhere.** Because `Notice`s share that lane, a burst at the onset of the fault also blinds the probes: the rack then withdrew after 3 to 8 s, not 1 s.

**The fix.** Every lane between workers now reports a node that does not answer. The carrier marks whatever it has carried at the next tick, and a mark without an echo for 1 s is `Overdue`. The links are then probed at full size, and one end goes.

**The test.** `one_packet_that_does_not_get_through_makes_its_link_overdue` in `door/carrier.rs`, and the case `carried_packets_stall_unseen` in both modes.

**The cost.** Up to 20 short messages a second each way, on a link while it carries packets.
