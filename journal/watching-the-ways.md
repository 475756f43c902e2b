# Watching the ways that peers' packets take

## The problem

A node was judged by its heartbeats and by its gateway's ARP, and peers depend on neither. With a hold time of 9 s, a door that heard ARP but no IP
ended every session. A port that lost large frames, or a door that could not reach one node, ended all of that node's. So did a small MTU without ICMP.

## The decision

Two mechanisms, neither of which knows the list of faults.

**Probes move doors and sessions.** Each node visits one other every 200 ms, with a full-size packet along each way: straight across the segment, and
through the router to a door, in each IP version. It announces them over the nodes' own link, and the receiver counts what is missing. While a way is in doubt,
both ends probe with all nodes every 50 ms. Most ways in broken means a deaf node, most ways out a mute one, and a single way is merely gone round.

**A stalled session moves only its own packets.** After two timeouts' worth of silence its standbys send in turn, doors carry its peer's packets over the
nodes' links, and its segments fall to 536 bytes. All three happen at once. Trying them one by one would take a timeout each, and each is cheap to undo.

## What was weighed

Only the chosen design was built. The others lost on paper, for the reasons given.

| design | why not |
| --- | --- |
| A node sends a probe to itself through the router, like BFD's echo | Only a door's holder has an address to send to. And a lost echo does not say whether sending or receiving failed, which have different remedies. |
| The receiver echoes each probe | The same doubt. A paused or overloaded node also looks like a broken way. With a notice, a loss is certain, and no notice is no evidence. |
| Every pair, all the time | 240 visits in each round on 16 nodes. In turns, a node sends 5 messages and at most 20 frames a second at any size. The price is that one broken pair takes up to 3 s to find on 16 nodes; its sessions stall and are carried sooner. |
| Broadcast probes | They wake every node, and miss faults of unicast forwarding. |
| Move a silent session's slot to a standby | A peer could then move its neighbours' sessions at will, and a dead peer would move them for ever. |
| Take the sessions' silence as evidence against a node | The same, for a whole node. |
| Only search our own segment size, as RFC 4821 says | Peers' large segments stay lost, as few routers search by themselves. Their ACKs show the gap, so we send the ICMP that the router should have. |

## What went wrong on the way

- **Stalls were first counted in timeouts.** Under a small MTU, the peer SACKs the short segments between the lost ones. Each SACK caused a resend, and each resend
  restarted the timer. In one run 244,000 packets were lost, and routes came 9.5 s late. A stall is now measured in time, and the same row takes 1.5 s.
- **Each door first had to prove itself** before its holder could be blamed. A door that failed, and rested on a node that is probed at another, returned to the
  faulty node unproven, and its sessions ended. Now it is enough that the router brings probes to some door.
- **One broken way between two nodes** cannot be laid at either. We blame the receiver, which loses only its doors: sessions get by on both.
- The simulator found that a new connection, and a peer whose ACKs arrive but whose data does not, needed the detour too.

## Figures

The longest delay of an UPDATE in `half-broken`, in seconds, on a machine with three times as much work as cores. No session ended.

| fault | 3 nodes | 7 nodes |
| --- | --- | --- |
| a door hears no IP, or no large packet | 1.0 | 1.1 |
| an owner sends none | 0.9 | 0.9 |
| the leader's port loses one IP version | 0.7 | 0.8 |
| one flow is lost | 0.7 | 0.7 |
| a port loses 40% | 1.0 | 0.5 |
| a door cannot reach one node | 0.6 | 0.8 |
| an MTU of 1200 at the router, both ways | 1.5 | 1.3 |
| large packets between nodes are lost | 2.6 | 2.6 |
| one connection between nodes is lost | 2.2 | 2.2 |
| an outage of 3 s, from its end | 0.4 | 0.8 |

Two idle clusters of 16 ran side by side for 15 s, one with probes and one without. The median node took 1.95% of a core in both.
Without probes, one of 30 seeds of the simulator lost a session, and with them none of 580 that draw a partial fault.

## What is missing

- Only one of a node's doors in each IP version is probed through the router.
- Probes miss a flow that is lost before its door, and a door that the router has never reached. [Trials](bugs/ingress/bug-33-door-deaf-to-peers.md) were added for those.
- At a0d331f, on a busy machine, `leader-deaf` held UPDATEs up for 4.4 s on seven nodes, where 3 s are allowed. No session ended.

## The remedies in full

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

| fault | remedy | after |
| --- | --- | --- |
| A session's bytes go unacknowledged, whatever the reason | Its standbys send them in turn, in small segments at first, and so does a node with another gateway if they have none. Then every other node is tried. Doors carry its peer's packets over the nodes' own links. No other session is touched. | 0.6 s |
| A path with a small MTU, and no ICMP | We find its size by probing. A peer whose large segments are lost is told to send smaller ones. | 0.6 s; 1 to 3 s |
| What a door forwards does not reach one node | The door carries it over the nodes' own link. | 0.5 s, and 0.2 s for each node |
| A node's port does not receive, or the router's packets miss its door | Its doors move, and its sessions' packets are carried to it. | 0.9 s |
| Under `link`, a door does not get a peer's packets, though probes pass | It is tried on another node. | 3 s |
| The router has never reached a door, and no peer has connected | The same. | 5 s |
| Under `routed`, a rack does not get peers' packets, or only their small ones, though probes pass | It withdraws its routes on trial. | 3 s; for a lone peer after a futile trial, or at the last rack, [before its hold time ends](../docs/routed.md#ingress-failover) |
| A node's port does not send, or its gateway answers another node but not this one | Its sessions and doors move. It still votes, is a standby and decides. | 0.9 s |
| No carrier towards the peers, while another node has one | The same. | 0.1 s |
| A stuck worker, on any of its threads, or a stuck forwarder | It is taken out of service. | 1.2 s |
| A worker that lags behind the log | The same, but not for being the slowest of several slow nodes. | 2.1 s |
| A cut link between two nodes | The end with the most faulty links is taken out. | 0.5 s |
| Links between nodes that lose large packets | The same. It returns once full-sized probes pass. | 1.4 to 3 s |
| Either fault, at a whole zone or between two zones | The nodes of one side are taken out together. | the same |
| One dead connection between two nodes | It is made anew, at most once in 10 s. | 1 s |
| A node that loses 5% of its packets | It is taken out, and returns once it has lost at most 1.5% for 5 s. | typically 3 s, or 7 s among three nodes |
| A node whose round trips are 53 ms longer than the others' (a third of `dead_after_ms`) | It is taken out, and returns once they have been within 30 ms for 5 s. | 1 to 2 s |
| The faulty links are the leader's | It steps down, and the next leader judges it like any other node. No node with faulty links leads while another can. | the same |

- Only the nodes' own signed probes, and ARP for the gateway, move sessions. Once those show a fault, a node that no `on_link` peer answers, and that has no other peer to serve, counts as the worst off. A peer that falls silent can have a door tried on two other nodes in a minute, or [two racks withdraw on trial](../docs/routed.md#ingress-failover), which costs no other peer its session. No rack withdraws on trial while it is the last that announces. A rack that has lost one IP version can also be made to withdraw the other, while two other racks have no proven fault. It comes back when it is repaired, or when two peers are silent without it. Returns that follow each other take more peers, up to a majority.
- Trouble that most nodes share takes no node out. If most have lost the peers altogether, their sessions move after 2 s to one that has not. If they have lost one IP version that has sessions, their doors do under `link`, and the others send for them.
- Faulty links are never that, in whatever pattern and order, while a majority is connected each to each. The ends that go are chosen so that such a majority stays.
- The holder of a last copy is given 10 s longer, and holds up no other session. If it stalls others, by its links or its worker, it is taken out like any node, and its sessions are kept for 20 s instead of 10.
  If a connected majority includes it, the nodes at the far ends of its faulty links make way for it, as soon as their own sessions have other copies.
- A node that keeps failing, or crashing, is damped: it must be healthy for 0.3 s before it gets its work back, and twice as long after each further failure, up to 20 s. It does not wait where sessions would end for that: a last copy waits for 1 s at most, and there is no wait for a new process while some session has only one copy, or for a node whose way to the peers is back while no other's works. If that last one is out of service, it needs 2 s of health.

Among more than 5,000 peers some are always dead, which looks just the same. There a door or a rack is tried only while a thousandth of the cluster's peers are silent at one owner (fewer on over 15 nodes), or for a peer whose ACKs come and whose data does not.

## The rules in full, at ff4447b3

Each node visits the others in turn with full-size probes (`node/steering/probes`): straight across the segment, and through the router to a door.
It announces them over the nodes' own link, so the receiver knows what was lost. Comparing the ways shows whether a node cannot send or cannot
receive, and the failure detector then moves its sessions, or only its doors. A door carries packets round a way that is broken.
Whatever the probes miss, a session notices itself: after two timeouts its standbys send for it (`session/detour.rs`), with no change of owner.
