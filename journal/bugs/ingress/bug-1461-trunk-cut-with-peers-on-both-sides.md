# Bug 1461: a cut of the segment with peers on both sides ended one side's sessions

**Who found it.** A tester of the operator's tools. It was what bugs [282](bug-282-dead-switch-gets-work-back.md) and [284](bug-284-trunk-cut-without-ipv6-gateway.md) had left.

**How it showed.** The cable between two switches was cut. One had the router and a node, and the other two nodes and the `on_link` peers. All work moved to the router's side, and 8 of 16 sessions expired (P8).

**The cause.** A node that had lost the router counted as reaching nobody, so it sent for no stalled session. And the service address had one holder, which these peers could not reach.

**The fix.** Roles and sessions stay as they were. A stalled session with an `on_link` peer is also tried from the nodes that have lost the router, after all others. Those ask for the peer (`steering/stranded.rs`).
One whose gateway is silent, and which the peer answers, tells that peer alone that it has the service address, and tunnels its packets to the owner. After the repair, the holder's announcements undo that within 250 ms.
A node whose port only filters IP still hears its gateway, and so draws no peer's packets.

**The tests.** The case `trunk_cut_with_peers_on_both_sides`, also with `HOW=versions`. In one run each, three nodes kept all sessions through a cut of 75 s and its repair, and five nodes through one of 55 s.

**The cost.** A session goes back to its owner's port every 10 s, and stalls again. The longest silence was 2.8 s among three nodes, and 4.9 s among five.

**What is left.** Each node on the router's side is tried first, so with many nodes or a short hold time the right one comes too late. No new session opens from the far side, unless its host has one already.
`HOW=crowd` with a hold time of 3 s, and `HOW=newcomer`, are expected to fail. Nine nodes kept all sessions at 9 s, and three at 3 s, in one run each.
`show cluster` does not know that these sessions depend on the nodes there, and counts the failure of those as harmless. BFD was not tried.

**A wrong guess.** That it needed a role for each group of sessions.
