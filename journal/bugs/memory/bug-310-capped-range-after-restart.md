# Bug 310: After a node's restart, peers of a capped range that have left cannot return

**Who found it.** A tester of the clients.

**Promise.** O20. docs/configuration.md, of a range that has grown: "It may then have as many addresses as it has had, so one that leaves can return".

**Trigger.** 20 feeds of one range fill the share to 75%, and the range is capped. 12 other peers of it, which announce nothing, leave. One node is restarted by SIGTERM. The 12 call again.

**Seen.** The 4 whose slots the restarted node owns get no answer for the 20 s that they try: "there is no memory for more peers of its range". 3 runs of 3. The control, with no restart, let all 12 in.

**Cause (read).** `Directory::most_connected` (crates/node/src/directory.rs) is only in the process's memory, so the new process knows only the present count. The others keep sending it `CapRange`.

**How ordinary.** A nearly full cluster, and a restart while some peer is away.

**The fix.** `CapRange` says how many addresses its sender has seen, and each node goes by the most that any has.

**The test.** `a_capped_range_may_have_as_many_addresses_as_any_node_has_seen`, and the case `capped_range_after_restart`. That now kills the node, as one this full no longer stops on SIGTERM. With `HOW=term` it is drained by force and then stopped with SIGTERM. Either way the new process knows nothing.

**The cost.** One number in that message (version 8 of the protocol).
