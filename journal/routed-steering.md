# Routed steering

Across racks no address can move by ARP, and no frame can be handed on by changing its MAC.

## Handing on

A packet must reach the owner with its TTL and signature, and with the vnet header that says whether its
checksum was ever computed. It may be 64 KB long. And since the owner trusts that TTL, nobody but a node
may be able to send one.

UDP was the first plan. It needs a second port, fragments or segmentation of our own, and a key to
authenticate each datagram, since a source address proves nothing. The nodes already have authenticated
connections that carry whole messages of any size, so the frame simply goes on one of those, in a lane of
its own. The lane drops frames once 8 MiB are waiting, so a flood cannot break a link. The price is TCP
inside TCP: a loss between two nodes delays all the packets behind it. UDP was not built, so the two were
not compared. Against `link`, the load phase of `flap` took 1.8 s of CPU in both of two runs, where `link`
took 1.7 and 2.1.

## A dead node's route

A node that dies silently keeps its share of the traffic until its router gives it up, and that share has packets of every owner in it.
A hold timer takes ten times as long as the cluster needs to move the sessions. There are two ways to be faster.

**Outbidding** came first. Nobody can withdraw another's route, but anybody can beat it: after each departure the living lowered their MED,
and improved their ORIGIN for 4 s, since only that crosses a fabric unaided. It needs nothing of the routers.

**BFD** must be configured on every hop. It has a thread of its own, so that it waits behind no session's data (I12), and steering renews
each session at every tick, so that it ends within a second if steering is stuck. We wrote the state machine, as the simulator must run it without sockets.

The slowest session's takeover in seconds, when node 0 of five dies beside a neighbour and then its whole rack does. Every router is BIRD, and the
hold time is 9 s for the peers and at the spine. These are single runs, on a machine with four times as much work as cores.

| | a node | the rack | the rack, if it is the nearest |
| --- | --- | --- | --- |
| neither | 3.0 | 9.9, and 10 of 50 sessions lost | 7.6 |
| outbidding | 0.20 | 0.43 | 9.9, and 30 lost |
| **BFD** | 0.45 | 0.46 | 0.66 |
| both | 0.20 | 0.46 | 0.65 |

The AS path is compared before ORIGIN, so outbidding does nothing for the nearest rack, and BFD is needed anyway. And outbidding does harm:
every healthy route changes twice at each departure. With `bgp dampening` on an FRR spine, three clean restarts and then the loss of one link
(`half-broken`, `dampened`) ended all 50 sessions with it, and none without.

So it is gone, and kept in [a patch](../experiments/outbidding.patch). The MED alone would have saved 0.25 s for a node with a neighbour. But it is harmless only
while no router passes it on, which an iBGP fabric does. The other price is that a node which is cut off from the cluster, but not from its router, draws packets
until its lease ends: `partition` takes 1.5 s. Withdrawing at the first late lease would have every route flap in a slow election.
A node that still hears heartbeats, but not the log, is told by them that it is out of service, and gives its lease up. That saved 1.2 s when a leader lost its large packets.

Nodes cannot see when a route goes or comes, and a peer that has backed off waits for its own timer. So after every departure, and after a node
has begun to announce, they probe all sessions five times a second for a while. Each answer that shows a gap starts the usual ICMP nudge.

## Evidence from beyond the rack

A rack that had lost the spine looked healthy: its router answered ARP and kept the uplinks, and the nodes had a network of their own. We weighed three witnesses, and built the last.

- *A default route from the router.* It is cheap, but it shows only what BGP and BFD see, and their packets are small.
- *Pings to the other racks' routers.* Routers police those, so a stranger who floods one could move our sessions.
- *The nodes' own full-size probes,* from the service address, through each router, to the addresses of nodes in other racks. They are
  signed, and their receiver is told of them over the nodes' links, so it knows which direction has failed.

Counting nodes would blame the healthy: of seven in three racks, one in a small rack finds three of its five ways broken when the large rack is cut off.
So a rack is one witness, and it takes two to lay blame. The detector then compares nodes as ever, and a node that it limits withdraws only in the family that failed.
In `half-broken` on three and seven nodes, no UPDATE was more than 0.9 s late through any fault of a rack's link.

The connection that forwards packets between two nodes is given up after a second without an answer, and the new one has other ports. When the fabric dropped it,
the longest delay was 3.4 s with a limit of 2 s, and 1.8 to 2.4 s with this one and a nudge.

**What is missing.** The sender picks the router by which a probe leaves, but the spine picks the one by which it arrives. If one of a rack's two routers loses only large
packets, and only inwards, just the nodes whose probes hash to it withdraw. No session ended in that case, but UPDATEs were up to 4.9 s late. [Bug 36](bugs/ingress/bug-36-two-routers.md) has the remedy.

## A wrong guess

The first routed seed to fail in the simulator looked like the fault of the new code, and was not. Two
departures had left slots with a sole copy, the leader waited its usual two seconds before copying them,
and their holder died meanwhile. A sole copy no longer waits.

The lab's check that a cut-off node falls silent knows nodes by their MAC, which a rack's router hides.
Under `routed` it could not have failed. It now listens at those routers too.

## The rules of ingress failover, as built

The code calls an ingress failover a trial.

Probes miss a fault that picks out the peers' packets, such as a wrong ACL. So when a peer falls silent, or its data stays missing while its ACKs arrive, the rack by which it
came in withdraws after 2 to 3 s: for 5 s, or for 20 s if the peer is then heard. `show cluster` calls the rack's nodes suspected meanwhile, and faulty once the peer is heard. Until a minute after such a trial they are not counted on, so the last other rack cannot be drained unforced. The last rack that announces withdraws only once the others are back.

A peer that has died looks the same. So after a trial that did not help, the next within 20 minutes begins that soon only for two peers, or for one whose ACKs arrive or that fell silent as the rack came back.
Any other peer waits until three quarters of its hold time, less 9 s, have passed. So each silent death does bring a trial. In 20 minutes one peer can have only two racks tried.
From the fourth in a row each trial lasts twice as long as the one before, up to 21 minutes, and every 320 s without one take a doubling back. A rack comes back at once if it is needed, and a node if it is restarted.

A rack that has lost one IP version goes on announcing the other. If a peer then falls silent, it withdraws that too, but only while two other racks have no proven fault.
That is beside the two racks that the peer can have tried. It comes back when it is repaired, or if two peers are silent when it has been away for 2.5 s, as the other racks may be deaf.
One silence brings it back only once. After every three returns the next takes twice as many peers, and every 320 s one return is forgotten.
More than half of the peers of that IP version always suffice, so only such a majority can have this route flap every few seconds.

Nodes count as one rack if they have the same `zone`, and one names all the other's routers, or a third node those of both.
Under `link`, a trial moves a node's ingress addresses for 5 s, or for 20 s if that helped or no peer is connected. A failed path counts as repaired once 16 probes in a row have arrived.
