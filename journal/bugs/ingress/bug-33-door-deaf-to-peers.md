# Bug 33: a door that dropped the peers' packets ended their sessions

**How it showed.** `testing/cases/door_deaf_to_peers.py`: the port of the door's holder dropped the peers' range, as a wrong ACL would. All 42 sessions ended while the cluster said `settled`.
`door_flow.py` loses one peer's flow in the same way. The simulator had been made to leave this out.

**Cause.** Only probes moved a door, and they come from the service address. Detours begin behind the door.

**Fix.** A session that has stalled twice, with no packet from its peer since, *accuses* the node that last took its packets in (`node/src/steering/trial.rs`). That node reports a new fault,
which costs it only its doors: for 5 s, or for 20 s if the peer answers at the next holder. `show cluster` names it meanwhile.
After a cluster's first trial its doors no longer go back to their homes, unless a node has more than two and more than its share.

A dead peer is silent too, and any peer can pretend. So:

- A peer may accuse two nodes in a minute. Those it may accuse again and again, so nobody can use up another's turn, but after two moves it must be heard first.
- No accusation counts for 1.5 s after a door has moved, so every peer is heard wherever the door rests.
- The fault counts as no failure, and has no hold-down. It ends at once if fewer than two other nodes could take a door, and never keeps a door on a node that probes have found deaf.

**Tests.** The stories `a_door_that_does_not_get_one_peers_packets_moves` and `a_silent_peer_moves_a_door_twice_at_most_and_keeps_no_other_from_being_heard`. The seeds now lose flows between the router and a door too.

**Cost.** A peer that dies silently moves a door up to twice, and the cluster is `degraded` for some 7 s. Doors may then be spread less evenly. I14 said that only probes move a door, and had to change.
The protocol has two new messages, a new path, a new fault and a flag in the map.

**A wrong guess.** That a door stays where it is put. It went home as soon as the trial ended, so a silent peer kept it on the move, and a peer that had hung up could not come back.

**Not taken.** Probes in the peer's name would need no trust in silence, but would miss an ACL for TCP or for port 179. Reusing the fault `NoIngress` would let peers raise every node's hold-down to 20 s.

**What is left.** `routed` has no doors: that was [bug 93](bug-93-routed-port-deaf-to-peers.md). A peer that has no session yet accuses nobody.

**A second reader** found that one dead peer kept a door on the move until its hold time ended, wherever a door comes back to a node that was accused: with three doors, or with two nodes in service (six moves in 11 s).
It now takes a packet from the peer to earn more than two (`a_peer_that_stays_silent_moves_no_door_that_comes_back`). With three doors, a port deaf to nine peers and twelve others falling silent in turn, none of the nine lost its session.
By reading: peers that fall silent in turn, or one that answers in between, can still keep the cluster `degraded`, and so `wait --redundant` waiting. They cannot hold a drain up.

With several doors a session could still end. After a trial the doors are shared out again, and one went back to the deaf node. Its peer then accused the node at which it was last heard, which had kept
another door, and had no accusation left for the right one. A peer now accuses whoever holds the door that it last came through. The story `a_peer_is_heard_again_each_time_that_one_of_many_doors_goes_back` lost its session without that.
