# How a flood of packets costs nobody else

## The problem

Every frame for the service address went into one of two kernel queues, and a full queue drops blindly. So 1.3 million packets
a second from addresses that were no peers ended 48 of 60 sessions. Under `routed` they were also carried between nodes.
Forged SYNs pushed a peer's own handshake out of a list of eight. ARP tagged for another VLAN replaced the gateway's MAC.

Dropping strangers is not enough. A peer's address is easily forged, a range has addresses that nobody uses, and a peer can flood its own connection.

## What was weighed

| option | |
| --- | --- |
| eBPF or XDP, with maps and token buckets | The natural tool, but it needs `CAP_BPF`. A node has only `CAP_NET_RAW`, and also runs in a user namespace. |
| A classic filter on each socket, which lists the peers | A program has 4,096 instructions, and an IPv6 address takes nine. Older kernels also charge it to 20 KB of option memory. |
| Hash sources onto several queues | A flood from a range fills them all. |
| Hide a secret in our sequence numbers, and check it in each ACK | A session's offset soon covers the secret. |
| **Tell every node all connections, and give those a queue of their own** | One small message when a connection opens or closes. It also counts a range's sessions, and carries the key for cookies. |

## How it works

1. **A queue for each kind of frame, in one fanout group.** One classic program picks the socket. The worker reads a bounded share of each in a step.
   A rate limit in the kernel is a small queue that is read slowly. The kernel takes a grace period to swap programs, so a thread of its own does that.
2. **Bloom filters hold peers and connections,** as constants in a binary search, 1,010 words in all. Of a thousand outsiders, at most 3 pass with 60 scattered
   peers, 40 with 1,260, and 400 with 5,000. Ranges and runs of addresses are exact. A flood that passes by chance overflows its queue, which draws a new seed.
3. **A door polices the rest** before another node sees it, by source and in total. Resets have their own limit, because a real peer answers each forged SYN's SYN-ACK with one.
4. **SYNs beyond the limit get a cookie at the door.** Dropping them would drop the real one too, and carrying them would fill the links. Our first version also
   answered a SYN on the ports of a live connection, which `hostile` caught. Cookies are used only in a flood, since they round the MSS and have 25 secret bits.
   A blind flood guessed one in 17 s, and its OPEN passed for a graceful restart. So a cookie now opens nothing while its peer has a session, and only has that
   session probed. More secret bits would have to come from an option, which a forger does not offer. Refusing cookies after many wrong guesses would lock the peer out.
5. **An owner stops vouching for a flooded connection.** Only it can see that the segments move nothing forward. It then
   tells the doors the first byte of each stream's position. The kernel gives the segments that fit one of them a queue, and a door
   polices those that fit both apart from the rest. One blind forgery in 7,000 does, so the real peer does not compete with the flood.
   Likewise half of our first sequence number is a keyed hash, by which a door knows the last ACK of a handshake, and [the kernel too](bugs/memory/bug-70-flood-from-own-range.md).
6. **The four loudest addresses get queues of their own.** Otherwise a flood in one name, beyond what a core can read, keeps other peers from connecting too.

## Measured

Three real nodes with one door, 60 sessions with a hold time of 9 s, and 11 s of each flood, as fast as three busy cores of a shared machine sent it.
Meanwhile one more peer tried five times to connect, each time for 2 s.

| flood | packets a second | sessions lost | connected |
| --- | --- | --- | --- |
| ACKs from strangers | 1,200,000 | 0 | 5 |
| IPv6 SYNs from strangers | 1,220,000 | 0 | 5 |
| ACKs from unused addresses of a range | 790,000 | 0 | 3 |
| SYNs from those | 920,000 | 0 | 2 |
| ACKs in a peer's name | 730,000 | 0 | 5 |
| the same, on its session's ports | 740,000 | 0 | 5 |
| SYNs in the name of the peer that connects | 1,110,000 | 0 | 2 |
| ARP; neighbour solicitations; pings | 290,000; 1,200,000; 1,250,000 | 0 | 5 |

With 100,000 SYNs a second in its name the peer connected 5 times of 5, and with 300,000 three times: beyond that the queue of SYNs overflows.
At 890,000 in one name, another peer connected 10 times of 10.
Under `routed`, in three racks, the floods of TCP from IPv4 addresses came at 420,000 to 730,000 a second. They cost no session, and every try connected.

ARP for the gateway's address on another VLAN ended 20 of 20 sessions at 6876ea5, and now none.

## A flood on sessions' own ports

At first a flooded connection was policed as a whole, and timed out in one run of two. And each session was allowed 4,000 useless
segments a second, which a crowd of sessions multiplies. Now a session earns them by its traffic, one for 256 bytes, and by time only
ten a second. That also catches tiny segments that do move the stream, as soon as they overflow a queue and 7% must be sent again.
No connection was policed in `takeover`, `narrow` or `slow-client`. With a hold time of 3 s, 30 bystanders, and 12 s of each flood:

| flood | steering | packets a second | sessions lost before | now |
| --- | --- | --- | --- | --- |
| ACKs, resets or SYNs on one session's ports | `link` | 700,000 to 980,000 | that one, with ACKs | 0 |
| ACKs on one session's, or on all thirty's | `routed` | 680,000 | not run | 0 |
| ACKs on the ports of 256 further sessions, 2,600 a second each | `link` | 760,000 | 0 | not run |
| the same | `routed` | 680,000 | 54, of which 9 were bystanders | 0 |

A SYN has nothing by which a forged one can be told from the real one, so every SYN must be answered, and beyond what a core answers the kernel
drops them blindly. At 820,000 to 1,000,000 a second in its name a peer connected within 2 s in 3 tries of 10. A peer that is not `passive`
is also dialled, and its SYN-ACK does not share the queue of SYNs: at 930,000 a second, 7 calls of 7 got through.

## What is promised in detail

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

A flood that does not fill the link costs no other peer its session: not from strangers, from unused addresses of a range or in a peer's
name, and not of ARP, neighbour discovery or ICMP. The kernel drops strangers, but for 100 SYNs a second, which are counted and logged.
Packets of established connections have queues of their own, and so has the last ACK of a handshake. All others go from a door to another node at a limited rate, and those of
strangers never. A peer whose name is on a flood of SYNs still connects, by a SYN cookie.

**Beyond that,** a node answers some hundred thousand SYNs a second. In a larger flood, new connections need several tries. A flood on a session's own
ports is told from that session's packets by its sequence numbers. One from somebody who can read those is policed together with them, and may cost that one session. With thousands of scattered peers, the kernel leaves some
strangers for the worker to drop. A cookie can be guessed in 2^24 tries, against 2^32 for a handshake. It opens nothing while its peer has a session, but give peers that matter a `password` or `ttl_security`.
