# Bug 1970: nodes that leave service in quick succession forget an outage

**Open.** The simulator found it.

**How it shows.** A client and a source were cut off together, and the client is back and waits. Within two seconds each of three nodes is paused and taken out of service.
The client then gets End-of-RIB at once, 9 s into a wait of 20, and drops the source's routes. No session is lost. One failed node does not cause it.

**The cause.** Outages are only in each node's memory. A node clears them when its tenure ends, and is told them again on its return. If the teller leaves before it has told, nobody knows them.

**Not chosen.** To keep them while out of service. That node misses returns and later losses, and merging its old waiting times would end other peers' waits early. The outages belong in the log.

**The test.** `an_outage_is_remembered_while_nodes_leave_service_in_quick_succession` is an expected failure. With the fix, add `hiccups` to the simulator's `NODE_FAULTS`.
