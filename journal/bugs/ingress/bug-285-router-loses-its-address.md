# Bug 285: The nodes' ARP makes a router that checks for conflicts give up its own address

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "Nor does an outage of all nodes' links to the peers that lasts at most a third of the hold time [end a session]."
docs/deployment.md: "With the service address inside the segment's subnet, there is nothing to do", and it asks of a router only that it accept gratuitous ARP.
docs/standards.md lists RFC 5227. Its section 2.1.1 has a host that is checking its address take any ARP Probe for that address from another MAC as a conflict, and section 2.1 forbids probing periodically.

**Trigger.** The router does IPv4 address conflict detection. Here that is the stock systemd-networkd 252 with `DuplicateAddressDetection=ipv4`. Its cable is pulled for 1 s. The hold time is 24 s.

**How it showed.** The router logs "Dropping address 198.18.0.254, as an address conflict was detected", and stays without it. All 8 sessions end (NOTIFICATION 4/0 after 60 s), and there is no gateway for new ones.
3 of 3 runs failed. Without conflict detection (`CONTROL=1`) it passed. So it did with conflict detection and the nodes paused meanwhile (`CONTROL=2`): the router took its address again, and no session ended.

**The cause.** `arp::probe` (wire/src/arp.rs), by way of `Port::question`, asks for every IPv4 neighbour with the sender address 0.0.0.0. That is an RFC 5227 *Probe*, which means
"I am about to take this address". `Neighbours::poll_question` has each node broadcast one for a silent gateway every 100 ms, without end, so one always falls into the router's check.

**Elsewhere** (only read). `Neighbours::route` asks for `on_link` peers in the same way, whenever one is dialled or its session stalls, so such a peer can lose its address as it reboots.
Under `routed` the racks' routers are asked in the same way. IPv6 is not affected, as solicitations come from a link-local address.

**The fix.** A node now and then asks an IPv4 gateway from an *alias* in 169.254.0.0/16, which is no probe and changes no entry that matters. While the gateway answers that, it is asked only so. Two probes follow a question that it misses, and an answer to those ends the use of the alias.
It gets probes again once it has been heard, and one after 51 s, 102 s and so on, in case it was replaced. That wait begins again when it is heard checking its address.

**The test.** `a_gateway_that_may_be_checking_its_address_is_not_probed_for` in `wire/src/neighbours.rs`, the test after it, and the cases `router_loses_its_address`, `late_probe_takes_routers_address` and `stale_alias_keeps_node_out`.

**The cost.** A router has one more ARP entry for each node. A replacement that ignores the alias, and says nothing itself, is found up to a minute late, or as late again as it was away.

**What is left.** Probes still go to a gateway that ignores the alias or has never answered, in the first 250 ms of an outage, by ill luck in the second before a router's own first probe, and to `on_link` peers. A node may have no address on the segment, and a service address as the sender would move a door.
The deployment guide says so, and `nor_is_a_gateway_that_ignores_the_alias_probed_for` is expected to fail.

We looked again for a small correction, and tried none. The alias cannot replace probes where it goes unanswered. `on_link` peers would each need the gateways' test of whether it is answered.

**A further attempt** asked [silent `on_link` peers from the alias](../../../experiments/alias-for-silent-peers.patch) too. It was undone, as it caused [bug 1550](bug-1550-replaced-passive-peer-is-dialled-late.md).
