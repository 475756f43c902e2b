# Heartbeats over UDP, and what they measure

## The problem

A heartbeat that TCP loses is resent after 200 ms, and all later ones wait behind it. That is longer than the dead interval, so one lost packet looked
like a death. With 0.5% loss on all links, five nodes lost one about twice a minute. A node that really was lossy was taken out, and let in again and again.
One that was 60 ms late was never noticed.

## The decision

**The heartbeat lane's messages are datagrams, and its TCP connection stays.** The connection gives a key for each direction, through the TLS exporter.
Its end still shows a crash at once, and takes the keys with it, so a removed node is shut out as before. It carries four empty messages a second.
Those let the kernel notice a dead machine, and show when only UDP is blocked.

A datagram is sealed with ChaCha20-Poly1305, and taken only if its number is higher than all before. A window for late ones, as in IPsec, would save a few.
But a late heartbeat says nothing new, and without one the lane stays in order, so no other code had to change. A delayed datagram cannot lengthen a lease,
which counts from when its holder asked. QUIC's datagrams were the other choice. They wait for its congestion control, which is the kind of wait that we were removing.

Each link has its own connected socket on the node's port. With one socket for all, any stranger could fill its buffer.

**A node is judged by all its links together.** Each datagram has a number and an echo, which give loss and round trip with no extra packet or timer.
Two followers exchange only 12 datagrams a second, too few for one link to tell 5% from 0.5% soon. So the detector gets the counts, not a verdict for each link.

- *Lossy* is four times the healthy loss, and six standard deviations above it. Healthy is 0.5%, or the median of the other nodes' links if that is more.
  The node's worst link is left out, because the other end may be to blame. A run of losses counts once, so an outage is not loss.
- *Slow* compares the median of its round trips with that of the others'. Each is the shortest of a second or two, which a burst does not move.
  That was not enough: in the simulator, a flood kept one node's queue full on a cluster of 30 Mbit/s, and the node was taken out for its load.
  A queue varies and distance does not, so twice the jitter is taken off.
  The margin of 53 ms lies between a standby that is 40 or 50 ms away and a node that is 60 ms late. It was 40 ms at first, which kept the far node of `noisy-neighbour` out for good.

On virtual time, where each of TCP's losses costs a full timeout:

| | before | now |
| --- | --- | --- |
| 0.5% on all links of five nodes: removals | about two a minute | none in 60 minutes |
| a leader of three loses 2, 5 or 10%: runs that cost a healthy node | 1 to 4 of 100 | 0 of 300 |
| one node loses 5%: median and longest time until it is out, among 3, 5 and 16 nodes | | 6.5 and 40 s; 3.1 and 17 s; 3.5 and 5.6 s |

**One dead connection is redialled.** After two of TCP's timeouts in a row, the end that notices makes a new connection, and keeps the old until it has one.
It does so once in 10 s at most. At first that hid a link that loses only large packets, as the new connection began with a clean record, and `half-broken` waited 3.1 s
for the verdict. So a stall now outlasts its connection, until a full-sized probe has crossed the next.

## What else it showed

The test of a busy log on 30 Mbit/s had passed by luck: of 60 seeds, 18 lost their leader. Each of the leader's links earned credit for the whole card while
the others were idle, and their next common burst held heartbeats up for 160 ms. Now, for 2 s after its queue has overshot, a link that has run dry starts again
with its share. None of the 60 fails.

## What is missing

- Nothing measures how much a link can carry. A narrow node is taken out when its queue makes it slow or lossy, but looks healthy once it has little to do.
  So it is tried again after 5, 10 and then every 20 s.
- A node that is out of service comes last in the order of succession, but can win an election if no other has its log. It then hands the lead on.
