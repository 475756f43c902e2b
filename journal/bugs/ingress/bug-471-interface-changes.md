# Bugs 471 and 472: the interface's MAC and MTU were read once

**Seen.** An active-backup bond with `fail_over_mac=active` takes another MAC when it fails over. A node took that for a replaced interface and exited.
A switch that reboots does this to all nodes at once, so the majority and every session were lost. A new MTU was not noticed at all.

**Options.** Restarting the process is what we did, and is safe for one node only. Keeping the old MAC in promiscuous mode would defeat the bond, whose
point is that the NIC cannot send with it. Taking the node's own MAC from the cluster map would have been the least code, but a node without a majority could then not ask for its gateway.

**Fix.** The steering thread already polled the carrier at each tick, and now passes on the MAC and MTU. Steering uses them at once, announces its ingress addresses again, and
tells the sessions and the forwarder. Hellos already carried the MAC, so the leader logs `Readdress` when one differs from the map. Until that commits, other nodes
forward to the old MAC, and TCP repairs the loss. Open connections follow the MTU only downwards.

**Test.** `new_mac_stops_every_node.py`, also with `CHANGE=mtu`. Both fail at f675947c.

An interface that is deleted and created again is [bug 1077](bug-1077-interface-made-anew.md).
