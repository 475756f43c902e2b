# Bug 919: a router is sent a default route to itself

**Open. A fix was undone.** **Found** by a tester of the manual's caveats.

**Seen.** The client that `default_originate.next_hops` names gets that route too, against RFC 4271 section 5.1.3.

**Cause.** The originated route has no source, so no peer is left out.

**Tried.** To count its next hop as its source ([the patch](../../experiments/no-default-for-its-next-hop.patch)). That was right on the wire, but caused
[bug 1181](bug-1181-hand-over-strands-a-default-route.md), which is worse, and [bug 1182](bug-1182-unsent-default-is-listed.md).
A whole fix must say in the hand-over whether the peer holds the route, must announce it before going back to 0.2.0, and must give `Outbound::own_default` the peer.

**Test.** `default_route_points_at_its_receiver.py`, which is expected to fail.
