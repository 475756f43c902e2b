# Bug 1970: nodes that leave service in quick succession forget an outage

**Who found it.** The simulator.

**How it showed.** A client and a source were cut off together, and the client was back and waited. Within two seconds each of three nodes was paused and taken out of service.
The client then got End-of-RIB at once, 9 s into a wait of 20, and dropped the source's routes. No session was lost. One failed node did not cause it.

**The cause.** Outages are only in each node's memory. A node cleared them when its tenure ended, and was told them again on its return. If the teller left before it had told, nobody knew them.

**The fix.** A node keeps its outages while out of service, as unconfirmed. The list of a node that has missed nothing replaces them, and such a node ignores them, as old waiting times would end later waits early.
If no such node has spoken after 5 s in service, they count again.

**What is left.** They are still only in memory, so nodes whose processes all restart before one has told the next forget them. Putting them in the log would close that.

**The test.** `an_outage_is_remembered_while_nodes_leave_service_in_quick_succession`, two unit tests, and `hiccups` among the simulator's `NODE_FAULTS`.
