# Figures from separate machines

Virtual machines on shared hosts, with 4 cores each, and 8 for the sources and the judge. Their network is a tunnel
that runs on their own cores and is slow for small packets, so the MTU was 59,950, **which no real network has**.
Speeds differ up to twofold between machines and drift. *Link* is one TCP connection to the judge, the median and the
slowest. *Clocks* is the most by which a time of arrival may be wrong. These runs are not part of `make bench`.

## Bursts

Kestrel's load on 8 nodes, with 24 machines for clients: a join of 24.6 GB, then a skewed burst. Builds with and without
the [common window](one-window.md) took turns, three runs each. Both were `58e0592` with the links of `09be93f`
and a line of logging every 100 ms. *Far* puts an eighth of the clients 150 ms away. All promises held.

| clients | window | burst p99 of each run, ms | p50, ms | max, ms | last client, s | median client, s | longest silence, s | deposed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| near | on | 222, 178, 172 | 66-89 | 435 | 6.0-7.9 | 4.2-4.8 | 1.2 | 0 |
| | off | 212, 203, 113 | 57-71 | 433 | 6.3-6.7 | 3.9-4.1 | 1.8 | 1 |
| far | on | **332**, 196, 165 | 55-81 | 874 | 8.1-9.6 | 4.6-4.8 | 2.3 | 0 |
| | off | 177, 200, 199 | 57-69 | 741 | 8.5-9.4 | 3.8-3.9 | 1.8 | 0 |

Links were 1,025 to 1,450 Mbit/s (slowest 300, or 35 if far), and clocks within 2.2 ms (77 if far).

The middle runs do not differ, but **the worst run of each kind had the window on**, and in both it
[held back one slow machine](one-window.md#on-a-machine-that-is-short-of-processors). It also costs the median
client of a join 0.3 to 0.9 s. An earlier single run with far clients had a p99 of 1,151 ms, which we have not seen again.

## Ordinary packets

The same at MTU 1450, with 200 clients and two joins, three runs each, before and after a
[fix to idle links](separate-machines.md#why-live-nodes-were-deposed). No session was lost and all promises held, but
**live nodes were deposed in every run**. The machines got slower from run to run. One more run of `f9f68bc` ended when a clients' machine was lost.

| | links timed out | deposed: link closed | gateway silent | node or link silent | burst p99, ms | last client, s |
| --- | --- | --- | --- | --- | --- | --- |
| `58e0592` | 8, 11, 13 | 0, 0, 1 | 1, 2, 7 | 0, 4, 3 | 107, 142, 260 | 4.6-6.9 |
| `f9f68bc` | 0, 0, 0 | 0, 0, 0 | 2, 3, 7 | 0, 2, 3 | 169, 134, 272 | 4.7-6.7 |

The gateway is the judge's machine. It fell silent only while it loaded the table, when a plain TCP handshake between it and a
node took up to 1.6 s. Links were 698 to 1,376 Mbit/s (slowest 316), and clocks within 5.3 ms.

## More nodes

One run each, on older code, with 32 machines for clients and three joins. All promises held, and no node was deposed.

| nodes | last client, s | median client, s | kernel TCP, s | burst p99, ms | link, Mbit/s | clocks, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 8.2-10.2 | 7.7-9.1 | 8.3 | 202 | 386, 263 | 2.9 |
| 8 | 5.3-6.5 | 4.5-4.9 | 5.0 | 191 | 368, 248 | 4.0 |
| 16 | 4.7-5.0 | 2.5-2.9 | 3.0 | 133 | 370, 264 | 2.4 |

*Kernel TCP* sent as much between the same machines. So more nodes are faster, and the median client keeps up with the
network. The last one does not at 16 nodes.

## Faults

In one run of `f9f68bc` on 8 nodes, under Kestrel's burst, a node's death gave a p99 of 411 ms, and cutting one off for 3.5 s gave 301 ms.
No session was lost and all promises held. Two live nodes were deposed between the phases. Links were 1,341 and 373 Mbit/s, and clocks within 1.6 ms.

On older code, faults were done to the machines from outside, in one run on 16 nodes, each under 80,000 updates a second.
Afterwards all best paths were withdrawn, to show the losing ones. Links were 397 and 270 Mbit/s, and clocks within 3.6 ms.

| fault | sessions lost | p99, ms | longest pause, s |
| --- | --- | --- | --- |
| the leader loses its power, and is back 8 s later | 0 | 168 | 0.37 |
| a node is frozen for 11 s | 0 | 207 | 0.41 |
| one node is cut from the others for 11 s, but not from peers | 0 | 146 | 0.44 |
| five nodes are, for 13 s | 226, as P5 allows | | |

P1 to P4 held, and only those nodes were deposed. The judge did not know of the cuts, so P5 was checked with
`tcpdump`: each cut-off node sent its last segment within 1.4 s of the cut, and none until the heal.

## Three sites, signed

**The questions.**

1. Does `apart-sites --signed` have a burst p99 under 250 ms, in turns with 4833e38c? Is its load slower, now that [one site decides all shards](shards-near-the-leader.md)?
2. In `apart-carrier`, do twice the nodes carry 1.6 times the update groups and clients at a burst p99 of 250 ms?

One machine cannot answer either: there a new node brings no processor, and a busy node borrows the others'.
