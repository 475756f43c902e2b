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

**The answers.**

1. **No.** Five runs had 278 to 1,936 ms, and four of 4833e38c had 475 to 950. No gain shows. The target assumes under one vCPU stolen, and every run had a node that lost 1.6 or more.
   The load is faster, not slower: 7.5 to 12.2 s against 11.0 to 14.0, and in each of the four pairs.
2. **Not shown.** With four cores, 3 nodes carried 48 groups and 6 carried 64, which is 1.33 times. Neither size's largest load was found.

The checker passed all 22 runs, and no session was lost.

### Method

The program was c697e3df, built with LTO, and no node declared a `link_mbit`. Each node had 8 vCPUs, as had the sources with the checker. Up to eight machines of 4 had the clients.
Sites were a round trip of 20 ms apart, and peers 2 ms from all. The MTU was 8950. Links were 580 to 1,513 Mbit/s (slowest 355), and clocks within 3.9 ms.

*Stolen* is in vCPUs during the phase: the worst node, and after a slash the worst machine with peers.
We drew 16 machines for nodes and kept choosing the quietest, which helped little: one that lost nothing in a probe lost 3 vCPUs a minute later.

### `apart-sites`

Six nodes and the whole table, in the order of the runs. Pairs share a seed, from 7101 to 7105. Set B replaced four of A's machines.

| set | clients | program | load, s | stolen | join, s | trickle p99, ms | burst p50 | burst p99 | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 480 | 4833e38c | 12.7 | 2.4 | 17.4 | 115 | 127 | 759 | 2.5 / 1.4 |
| | | c697e3df | 8.6 | 1.9 | 9.1 | 103 | 165 | **601** | 2.7 / 1.2 |
| | | 4833e38c | 11.0 | 1.3 | 8.5 | 100 | 123 | 950 | 1.6 / 1.4 |
| | | c697e3df | 8.6 | 1.3 | 14.6 | 246 | 576 | **1,936** | 3.6 / 1.2 |
| B | 480 | c697e3df | 8.0 | 1.8 | 12.2 | 137 | 123 | **278** | 3.0 / 0.9 |
| | | 4833e38c | 14.0 | 3.4 | 9.1 | 95 | 122 | 475 | 2.3 / 1.1 |
| | | c697e3df | 7.5 | 0.2 | 22.3 | 120 | 110 | **1,335** | 1.7 / 2.4 |
| B | 240 | c697e3df | 12.2 | 3.2 | 5.6 | 179 | 171 | **746** | 4.6 / 1.2 |
| | | 4833e38c | 13.9 | 3.4 | 5.9 | 137 | 123 | 535 | 2.9 / 0.8 |

Only the second run went on after its burst. It had 514 ms around a node's death and 396 around a site's, with 2.6 and 1.9 stolen, and `peel` showed the losing paths.

- **480 clients fill this network.** A node sent about 100 MB/s, for which the tunnel's thread took up to 0.9 of a core. The busiest of our own threads took under 0.4.
  The 1,335 ms came with a clients' machine that lost 2.4 of its 4 vCPUs, and read a seventh less than the others.
- **The new program lost more to its hosts in every pair's burst,** so the pairs cannot rank the two. We do not know whether that is chance, or its further threads.
- **The trickle's gain from placement does not show.** Its p50 was 79 to 119 ms, against 79 to 85.
- **Three of the new program's five joins disturbed a healthy node,** and none of the old one's four. One node was taken out, and ingress failed over 2 and 4 times.
  That also happened twice in a cold start below, and [to older programs](own-hardware.md#what-else-the-network-showed). The cause was not traced.

### `apart-carrier`

**This is far below the scenario's size.** It has 50,000 prefixes, 30,000 updates a second, and a trickle of 2 s, and ends after `burst`. So `death` and `return` have still not run on separate machines.
A *group* is one policy and location with ten clients, of which two read at full speed. The scenario has 50 clients in each, whose bytes this network cannot carry.
Each node was bound to two or four of its machine's vCPUs, which left others to the tunnel. With two, it does all routing on one thread. Each row is one run, with seeds from 7001 to 7005 and 7201 to 7203.

| cores | nodes | groups | LTO | p50, ms | p99, ms | stolen | most that a node sent, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 3 | 48 | yes | 136 | **199** | 0.6 / 1.1 | 126 |
| | 6 | 64 | yes | 141 | **237** | 1.0 / 1.5 | 130 |
| | 3 | 12 | no | 97 | 133 | 0.6 / 1.7 | 49 |
| | 3 | 24 | no | 101 | 137 | 0.4 / 1.6 | 65 |
| | 6 | 24 | no | 158 | 456 | 2.3 / 0.6 | 65 |
| | 6 | 24, and our time limit stopped three nodes as the run ended | no | 230 | 798 | 2.7 / 1.4 | 51 |
| | 12 | 48 | no | 1,140 | 5,890 | 3.7 / 0.8 | 110 |
| | 3 | 8, with 100,000 prefixes and as many updates a second | no | 696 | 1,994 | 2.3 / 0.3 | 62 |
| 2 | 3 | 16 | yes | 391 | 2,458 | 2.6 / 1.2 | 47 |
| | 3 | 16 | yes | 500 | 4,596 | 3.3 / 2.1 | 31 |
| | 3 | 24 | no | 330 | 5,956 | 0.7 / 0.4 | 47 |
| | 6 | 24 | yes | 109 | **159** | 1.9 / 0.5 | 61 |
| | 6 | 36 | yes | 529 | 5,231 | 3.6 / 1.3 | 46 |

With four cores the network binds first: the nodes used 2.0 to 2.6 of them. With two, six nodes carried 24 groups and three did not carry 16, but both runs with 16 had a starved node, so that is no ratio.
Only the run with 3 nodes, 2 cores and 24 groups was clearly bound by a node: one thread took 0.98 of a core.

### What this says about sizing

- **Dedicated cores come before more nodes.** Of the 17 bursts over 250 ms, 16 had a node that lost 1.6 vCPUs or more. Six nodes on busy hosts carried less than three on quiet ones.
- **Give a node at least four cores.** Three such nodes carried 48 groups and 480 clients at 30,000 updates a second, signed and in three sites. With two cores they failed at a third to a half of that.
- **Twice the nodes do not halve a node's traffic.** Between nodes, a group cost 35 MB of the burst with three nodes and 53 with six. One node also sent 40 MB/s more than the others of six, and 80 more than the others of twelve.
  We guess that it is the leader, which sends the log to each.
- These runs say nothing of 2,500 clients, 20 million paths or 100,000 updates a second. That needs dedicated machines with links of 10 Gbit/s.
