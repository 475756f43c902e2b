# How do we know that a door can move, before it must?

On a segment that drops gratuitous ARP, a cluster looks healthy. The router has asked for the door once, the holder has answered, and the
[probes](watching-the-ways.md) all arrive. When the holder dies, the router goes on sending to its MAC, and every session times out.

| way to find out | |
| --- | --- |
| Have other nodes listen for the holder's announcements | It tests the switch, and not the router, which is as often to blame. |
| Move a spare address between two nodes | Harmless, but the operator must give one, and a switch that allows only known addresses would fail the test and pass the real thing. |
| Move the door to a second, made-up MAC on one node | Port security may shut the port for that. |
| Move the real door to another node, and back (chosen) | It is the real thing. Any node hands on the packets that reach it, so nothing is lost. |

The node announces the door and pings the gateway from it, until an answer comes to its own MAC. Then it tells the holder, in a frame, and that does the same. That second half tells
a door that does not move from a router that does not answer, and it keeps the door's absence far shorter than the four lost probes that would count as a fault.
Handing on is tried first, and if that fails the door stays where it is. If the node dies in between, the holder's next regular announcement brings the door back within 250 ms.

The trials use a packet socket of their own and no worker, so they add nothing to the way of a packet.
In [the shelved patch](shelved-work.md), with five nodes and 5,000 updates a second, `doctor` ran without pause for 15 s and moved a door 96 times. No session ended, and the slowest route took 48 ms.
`scripts/tutorial.sh` has a bridge drop announcements, bundles and foreign source addresses in turn, and each is named.

That patch also made these checks whenever a node started. That was left out: nothing should move a door unasked, least of all during a rolling restart.
