# Bug 282: While the router is down, a node without a carrier is given its work back, and `on_link` sessions end

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault of one node, port, link or zone, whole or partial, ends a session whose peer a connected majority can still reach. [...] `stratus show cluster` says what is wrong",
and its row "No carrier towards the peers, while another node has one | [Its sessions and doors move] | 0.1 s".

**Trigger.** Three nodes, with a gateway and `on_link` peers. The switch that has the router and n0 loses power. The peers, n1 and n2 are on the other switch.

**How it showed.** The leader moves n0's work away after 0.1 s, and 0.6 s later logs "giving a node its full role back". n0 has no carrier, but gets its 84 slots and a door again. All 6 of its sessions end, most after 11 s.
`show cluster` says "3 of 3 nodes up, settled, and can take 1 more failure", and names no fault.
3 of 3 runs failed. It passed when n0 alone lost its carrier (`CONTROL=1`), and when the router alone did (`CONTROL=2`).

**The cause.** `peer_paths` (node/src/steering/paths.rs) reports `Down` for a node whose gateway is silent, although it reaches every `on_link` peer. In `compare_in`
(cluster/src/speed/detector/peers.rs) `Down` and `NoCarrier` have the same role, so once n1 and n2 are `Down` no node is better than n0, and `judge_paths` restores it. The detour does not help:
`reach` has turned the probes off, and `Transport` sends no `Stalled` while `is_cut_off`, so the door goes on forwarding to n0's dead port.

**Elsewhere.** The same follows if the faults come apart: a node's cable is out, and the router goes down later. That ended 7 of 18 sessions, in the one run that was made.

**The fix.** No carrier is now worse than a silent gateway (`peers::is_better`), so such a node keeps no work while any other has a carrier.
A tester then showed the same with a switch that hangs, and with a cut between the router and the `on_link` peers: nothing told the detector where the peers are.
So once a gateway is silent or a way is broken, each node asks for the `on_link` peers that have sessions (`steering/near.rs`). If none answers for 0.8 s, and it has no other peers to serve, its path is `Isolated`, which is as bad as no carrier.
Work may thus go to a node that is no better, so a node that recovers is not damped while no other is sound (the case `shared_outage_damps_the_sound_ports`).

**The test.** Three rows of `paths_to_the_peers` in the detector's table, the test in `near.rs`, and the cases `dead_switch_gets_work_back` (also `HOW=trunk`), `hung_switch_keeps_its_door` and `trunk_cut_moves_sessions_from_their_peers`.

**The cost.** During a fault, up to 20 broadcasts a second from each node. If all `on_link` peers are dead then, and there are no others, a faulty node may keep or get work until their sessions have timed out.

**What was left** is [bug 1461](bug-1461-trunk-cut-with-peers-on-both-sides.md). If a cut leaves peers with sessions on both sides, those of one side are lost: a node's role is the same for all its sessions and doors.
