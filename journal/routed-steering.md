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

A node that dies silently keeps its share of the traffic until its router's hold timer runs out, which is
ten times as long as the cluster needs to move its sessions. That share has packets of every owner in it.

Nobody can withdraw another's route, but anybody can beat it. The map counts the tenures that have ended,
and each node announces a MED that falls with that count. The dead node is left with the worse one.

The slowest session's takeover in `rack-loss`, in seconds: the range over seeds 1 to 5, with BIRD 2.0.12 as
every router, on a machine that was busy with other work. No run lost a session.

| | a node with a neighbour in its rack | a whole rack |
| --- | --- | --- |
| hold timers and nudges alone | 2.33-2.79 | 1.89-3.13 |
| outbidding, but no nudges | 0.61-0.66 | 3.27-3.61 |
| both | 0.27-0.44 | 2.12-2.96 |
| both, with the MED carried to the spine and compared there | 0.26-0.51 | 0.52-0.65 |

For the last row the racks' routers exported with `bgp_med = bgp_med`, and the spine had `med metric on`.
The lab does not do that, since few fabrics would. With three nodes, each alone in its rack, `takeover`
took 2.5 and 3.0 s, twice what we promise.

So the bid needed something that crosses a fabric unaided. A shorter AS path would, but only from an external
uplink. BFD needs configuring on every hop. ORIGIN is passed on and compared by every router as it comes. It
has three values, so nodes announce INCOMPLETE, move to EGP at a departure and to IGP at a second, and fall
back 4 s after the last. With the routers unchanged, one run each on a machine with three times as much work
as cores:

| takeover, s | MED alone | with ORIGIN |
| --- | --- | --- |
| a whole rack (`rack-loss`) | 2.12-2.96 | 0.44 |
| two nodes at once (`deaths`) | 2.6 | 0.48 |
| the leader's worker is stuck (`starved`) | 2.35 | 1.22 |

The price is that nodes change their bid at slightly different moments, and for those milliseconds the
first to improve it, or the last to fall back, draws all the packets.

A spine that takes longer than those 4 s to notice a dead rack uses its route again. Falling back later would only move
the harm. With three values, the third departure within that time has nothing left to bid, and a node that has just
started bids INCOMPLETE, so a rolling restart would leave the last node with all the packets.

Nodes cannot see when the route goes, and a peer that has backed off waits for its own timer. So after
every departure they probe all sessions five times a second for four seconds, and each answer that shows
a gap starts the usual ICMP nudge.

## A wrong guess

The first routed seed to fail in the simulator looked like the fault of the new code, and was not. Two
departures had left slots with a sole copy, the leader waited its usual two seconds before copying them,
and their holder died meanwhile. A sole copy no longer waits.

The lab's check that a cut-off node falls silent knows nodes by their MAC, which a rack's router hides.
Under `routed` it could not have failed. It now listens at those routers too.
