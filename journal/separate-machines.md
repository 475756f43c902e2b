# Separate machines

On one machine, sixteen nodes share the processors and one clock, and a veth loses nothing. That
cannot show whether more nodes are faster, or what a real network does to us.

## How the lab spreads

Every machine is started with the same command, and finds its part in its own copy of the scenario
([usage](../docs/lab.md#across-machines)). Passing the lab's orders over TCP would have been less code,
but would make each machine a server that does as it is told. All sources sit with the judge. So no
other machine builds the table, and the due and acknowledged times that decide P2 and I8 are on one clock.

The figures below are from before a node's sessions shared one window. [Newer ones](figures-from-separate-machines.md)
have more machines for clients, and there the long tail of the join is much shorter even without that window.

## The machines

33 virtual machines on shared AMD EPYC hosts, Linux 7.3: 16 for nodes and 16 for clients with 4 cores
each, and 8 cores for the sources and the judge. Their network is itself a tunnel that runs on their own
cores, and our VXLAN runs inside it. It is slow for small packets, so the MTU was 59,950 unless stated,
**which no real network has**. The hosts took up to 9% of a machine's processor time for others. Speeds vary
twofold between machines and between runs, and round trips were 1.7 to 5.3 ms.

*Link* is one TCP connection to the judge's machine, the median and the slowest of all machines.
*Clocks* is the most by which a time of arrival may be wrong.

## Kestrel's load

Single runs. All promises held in each.

| nodes | load s | join s | burst p99 ms | wide p99 ms | withdraw s | announce s | node MiB | link Mbit/s | clocks ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 6.0 | 11.5 | 153 | 126 | 8.8 | 4.5 | 505 | 793, 587 | 2.1 |
| 16, again | 5.7 | 5.4 | 96 | 67 | 8.2 | 6.4 | 508 | 961, 442 | 1.2 |
| 8 | 5.6 | 7.2 | 198 | 90 | 7.1 | 6.5 | 611 | 934, 567 | 1.0 |
| 16, MTU 1450, 200 clients | 9.4 | 5.3 | 171 | 223 | | | 386 | 924, 560 | 1.7 |

## Does the full table get faster?

For most clients, yes: about fourfold from 4 to 16 nodes. **For the last client, only a little**, and
the ranges overlap. The clients joined five times at each size, 24.6 GB each time. Beside that is plain
kernel TCP, sending as much between the same machines without VXLAN, once.

| nodes | median client s | last client s (range) | kernel TCP: median, last sender s | link Mbit/s | clocks ms |
| --- | --- | --- | --- | --- | --- |
| 4 | 10.1 | 12.4 (11.0-14.1) | 6.9, 7.6 | 805, 502 | 2.5 |
| 8 | 4.1 | 10.8 (7.8-16.6) | 4.6, 7.5 | 688, 510 | 3.1 |
| 16 | 2.6 | 9.5 (5.6-15.4) | 3.3, 5.3 | 694, 435 | 3.4 |

The last clients were mostly on the same three machines, so we guessed that those were weak. Without
them, in three joins each, the last client took 11.7, 9.4 and 8.8 s (links 823 to 939 Mbit/s, clocks
2.3 ms). So that was not the cause, or not all of it. Kernel TCP, here with BBR, has a tail too, but a much shorter one.

## Faults under load

16 nodes and Kestrel's load, with 80,000 updates a second for 20 s around each fault. The faults were done
to the machines from outside. Afterwards all best paths were withdrawn, to show the losing ones. The whole
was run twice, before and after the fix to doors below, and all promises held both times.

| fault | sessions lost | p99 ms | max ms | longest pause s |
| --- | --- | --- | --- | --- |
| the leader loses its power, and is back 8 s later with an empty disk | 0, 0 | 145, 253 | 462, 2,275 | 0.28, 1.34 |
| a node is frozen for 11 s | 0, 0 | 131, 165 | 407, 454 | 0.30, 0.28 |
| one node is cut from the others for 11 s, but not from peers | 0, 0 | 176, 158 | 1,862, 505 | 1.61, 0.43 |
| five nodes are, for 13 s | 226, 226 | | | |

Links were 886 and 947 Mbit/s (slowest 555 and 328), and clocks within 1.3 and 2.7 ms. The 2,275 ms came
two seconds *before* the power loss. Sessions may end when five nodes go: the majority gave up those of which it
had no copy, and their peers came back. The judge did not know of the cuts, so we checked P5 with `tcpdump` on the cut-off
nodes: each sent its last segment within 1.4 s of the cut, and none until the heal.

## What the network showed

- **A cut-off node stole its doors back.** It repeated their announcements until its lease ended, and peers
  backed off meanwhile. Now it stops as soon as a lease is overdue. The 1.61 and 0.43 s above are one run
  each. Our first fix, giving way on hearing the successor, is no use when the cut parts the segment too.
- **Our TCP overfills a node's own uplink.** Each session has its own Reno window, and nothing bounds their
  sum. The four machines that served 300 sessions each dropped 50,000 to 88,000 packets from their own send queues. A client
  went without a message for up to 5.4 s, of a hold time of 9. We suspect that this is also the long tail of the
  join. Frames of 60 KB make it worse, as they are the least that a window can be, but at MTU 1450 the silence
  still reached 2.7 s. This led to [one window](one-window.md) for all of a node's sessions.
- **False suspicion.** Heartbeats share that uplink. In five joins, a live node was taken out of service 10
  times with 4 nodes, 3 times with 8, and never with 16, though it happened in other runs with 16. At MTU 1450
  it happened 7 times, 4 of them because the gateway, the judge's machine, did not answer in time. It cost
  moves and never a session.
- A namespace inherits `arp_ignore` from its machine, which hid the lab's peers from the nodes. The lab now sets it.

## Why live nodes were deposed

With the window in place, a run at MTU 1450 still deposed three live nodes, two of them because a link closed. We ran it
again with every lane's end in the log ([figures](figures-from-separate-machines.md#ordinary-packets)), and found three causes.

- **One lost keepalive probe ended an idle link.** That was ours, and had nothing to do with the MTU: it also happened at
  59,950, and with no load. It is [fixed](threads-and-links.md), and links timed out 0 times in three runs, where they had 32 times.
- **The gateway really did not answer.** It is the judge's machine, which cannot keep up with its own small packets while it
  sends the table. Handshakes from there to the nodes took 0.5 to 1.6 s, in the same seconds as the verdicts. A node has 0.75 s.
  The leader spares everybody when no node hears the gateway, but here some always did. We left that: more patience would
  make a real half-dead node cost more. A router that is slow to answer ARP will cause moves too.
- **Nodes fell silent for longer than we allow.** This network drops packets, and the kernel may need 200 ms to repeat a
  heartbeat, where a node has 160. That is our guess for most of them. In the one case that we traced, the node ran on, but nothing
  that it sent was acknowledged for 0.8 s. This is not solved. It cost moves, and no session.
