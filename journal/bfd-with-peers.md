# BFD with peers

A dead router's routes stayed best until its hold time ended: 93 s in a trial with a backup at hand. But BFD as routers run it would break P1. At 100 ms × 3 we could be silent for 200 ms, and a takeover takes 0.2 to 0.7 s, or over a second for a node that is half dead.
And a peer's packets are lost for as long whenever an ingress node dies, which would end every session at once.

## Staying up

Each direction has its own interval and multiplier. A scripted sender tried real routers:

| we offer | two senders at once | a second that hears nothing | 2 s of silence |
| --- | --- | --- | --- |
| 50 ms × 3 | BIRD and FRR stay up | both stay up | both go down |
| 300 ms × 10 | both stay up | both stay up | both stay up |

So we ask for fast packets and offer slow ones. With seconds to spare, BFD needs no thread of its own, and lives in the session, whose journal already moves. A stuck thread gets its node taken out in 1.2 s.

The owner's own way to one peer can break, and BGP finds that only at its next KEEPALIVE, up to 30 s later. So every second packet leaves by a standby. Having standbys send on their own would have doubled the rate that we promise, and given them timers.

A packet could be held back until the journal has the state that it announces. That is not needed: our discriminator follows from the generation and the address, so an owner that knows nothing listens for a second, and takes up a session that says Up to that number. The same covers a peer whose BFD outlives its BGP session.

We send no AdminDown. It would race with the Cease, and a late one could end the peer's next session.

## Whose fault is the silence?

| option | why not |
| --- | --- |
| Judge at the ingress node | It cannot tell a death from a flow that the router has hashed elsewhere. |
| Wait for the failure detector | It needs 0.9 s for a deaf port, on top of 0.3 s. |
| Take other peers' packets as proof | A lone peer has none, and a site's peers die together. |
| Ask the node through which the peer last came | A flow can be hashed onto another that is broken, and a new owner does not know the node. |
| **Ask all ingress nodes, which test themselves** | Chosen. It costs nothing while no packet is late. One sick ingress node suspends all findings, until it has lost its ingress. |

The question is asked from the first late packet on, so the tests run during the detection time and not after it.

Under `routed` the map does not say which nodes draw packets: one with a fault announces again once its uplink is back. Behind a slow port such a node made live peers seem dead (bug 616). So it is asked too, and is spared the test only while it has withdrawn.

One probe would not do. Behind a port that loses 5%, three packets in a row are lost for one of 1,200 peers more than once a second, and a lone probe nearly always passes. So a test has four probes on each way, and one loss voids the next 2 s.

A flood that overflows the kernel's queue is such a fault too. All our discriminators share a secret first byte, by which the kernel sends 255 of 256 blind forgeries to another queue. More bits would leave a peer too few to guess of another peer's discriminator. A node that finds useless packets in the good queue stops vouching.
So does one that reads a full batch of good ones, as honest peers can overflow the queue too. And an answer counts the packets that went before it, since the link between two nodes drops some when it is full.

## Figures

Seconds from the silent death of a PE with BFD at 100 ms × 3, until no client uses it. The host was busy, and the build had no LTO, so they are rough.

| clients | its prefixes | nodes, cores | seconds |
| --- | --- | --- | --- |
| 3 to 200 | 1,000 | 1 to 5, 4 | 0.29 to 0.34, also under `routed` |
| 30, with 10 ms of delay on every node's ports | 1,000 | 3, 4 | 0.53 |
| 30 | 100,000 | 3, 4 | 0.69 and 0.93, while the lab still decoded every UPDATE |
| 375 | 100,000 | 5, 17 | 0.63, 0.83, 0.84 |
| 1,200 | 100,000 | 5, 17 | 1.39, 1.43, 1.47 |

So the target of 1 s is missed with 1,200 clients. The first route still changes within 0.4 s, of which 0.3 are the peer's own detection time. The rest is 120 million advertisements, at least 0.8 GB, which leave at a steady 110 million a second.
Without the pacing of sweeps that run took 1.04 s, and sent 1.8 GB, as more routes went out alone. With more threads or nodes it then took 1.25 and 1.58 s. That is no clear gain, and bystanders would pay for it.

## The rules in full, at ff4447b3

A peer's [BFD](../docs/bfd.md) runs in its session, on the owner (`session/liveness.rs`). Our discriminator follows from the generation and the peer's address, and the peer's is in the journal. Every second packet leaves by a standby.
Ingress nodes pass the peer's packets on over the nodes' own links. When one is overdue, the owner asks all ingress nodes at every tick, and each answers only once probes have reached it from another node and through the router (`steering/bfd`).
The peer is dead when its detection time is over, and those answers cover the end of that time without a gap.
