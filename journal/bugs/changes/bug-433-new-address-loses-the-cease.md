# Bug 433: when the service address changed, a peer that had anything left to read got no Cease

Fixed in part.

**Who found it.** A tester of the clients.

**How it showed.** A new `router.addresses` was applied while clients read their tables. Idle ones got their Cease at once. The others got nothing more, and a TCP reset after 30 s (O18, O37).

**The cause.** Every node dropped segments for the old address at once. The closing connection heard no ACK, so it sent no more than one window.

**The fix.** The kernel's filter, the ports and the forwarder go on taking segments for the last address that was given up. Those reach only connections that exist: a SYN is dropped, and nothing else is answered. So nobody needs to know when the last connection has closed, and the address may be given to another machine.

**The test.** `bug_433_a_replaced_service_address_takes_no_syn_but_other_segments`, and the case `new_address_loses_the_cease`.

**The cost.** Up to twelve more instructions in the filter.

**What is left.** The old address is no longer announced or answered for, so this lasts only while the router keeps its ARP or neighbour entry, and not at all in `routed` mode (`FLAGS=--racks=3`), where the route is withdrawn. There, disable the peers before the change.

**Not chosen.** To reset such connections at once would shorten the wait, but could overtake the Cease of a peer that gets it.
