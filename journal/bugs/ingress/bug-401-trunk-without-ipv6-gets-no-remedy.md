# Bug 401: When most nodes lose one IP version, not even its door moves, and all its sessions end

**Who found it.** A tester of faults.

**How it showed.** The cable to a switch with two of three nodes dropped all IPv6. Both were named, but kept their doors, and every IPv6 session ended.

**The cause.** Sessions that still work are not to crowd onto a few nodes, so there was no remedy at all.

**The fix.** If that version has sessions, the nodes that have lost it give up their doors after 2 s. Doors carry the peers' packets to them over the nodes' own links.
Their stalled sessions are tried first from a node that has its full role, standby or not.

**The test.** A row of `paths_to_the_peers`, `a_door_goes_round_a_node_that_has_lost_its_gateway_and_kept_its_sessions`, two rows in `outlet.rs`, and the case `trunk_without_ipv6_gets_no_remedy` on three, five and seven nodes.

**The cost.** The doors of both versions crowd onto the sound nodes, and detours are slow for large tables.

**What is left.** Under `routed` nothing has changed. While that version has no session, its door stays, and new peers may not get in.
