# A machine for each node

On one machine, all nodes and peers share 32 cores, and threads of the lab supply the distance between sites. That leaves two questions open.

1. **Does a node's own hardware add capacity?** On one machine three nodes beat sixteen, but there a new node brings no processor.
   We expect that sending and encoding scale with the nodes, and that loading a table does not, as every node applies every decision.
2. **Do the figures for sites and deaths hold on a real network?** `kestrel-sites` has a burst p99 of 888 ms on one machine, against a target of 250.
   If processors are what it lacks, that falls to about 150 ms once each node has its own. If the protocol is the cause, it stays.

**The answers.** More machines add capacity where clients share no output, and none for loading a table. Three sites met their targets with 120 clients,
and with 300 in the two runs of five whose machines were quiet. **With 1,200 clients they missed them by far**, although neither processors nor links were full. We did not find out why.

## Method

The program was ff4447b3. Each node had a virtual machine with 8 vCPUs of a shared AMD EPYC host, as had the sources with the checker. Five or ten with 4 vCPUs had the clients.
3, 6 and 12 nodes put one, two and four in each site. The network itself held the sites a round trip of 20 ms apart, and the peers were about 2 ms from all of them.

    stratus-lab run scenarios/apart-sites.toml --signed --clients 300 --mtu 8950 --seed SEED --node-hosts ... --peer-hosts ...

- **Every run was signed, at MTU 8950.** The network is a tunnel that runs on the machines' own cores. At MTU 1450 a node's link carried only 1.1 to 1.6 Gbit/s.
- **Link** is what unsigned kernel TCP carried inside VXLAN from each node's machine, the slowest and the fastest, with all sending to all clients' machines at once. Links between sites were not timed.
- **Stolen** is how many of its 8 vCPUs the worst node's host withheld during `burst`. There were three sets of machines: A was fairly quiet, B was not, and C was the quieter half of a set like B. Compare only within a set.
- Seeds were 61701 to 61743. Clocks were within 2.2 ms, except in two runs on 12 nodes of B (5.7 ms).

All 21 runs that finished are below. They kept every promise, lost no session and took no healthy node out of service.

## Sites and deaths

`apart-sites` has 4 million paths, and bursts of 80,000 updates a second. Times are p99 in ms unless stated, and for a loss that is around the fault.

| set | nodes | clients | link, Gbit/s | stolen | load, s | join: median, last client, s | trickle | burst p50 | burst | node lost | site lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target | | 1,200 | | | 10 | | 120 | | 250 | | 600 |
| A | 6 | 120 | 3.2-4.5 | 0.1 | 8.1 | 1.8, 2.1 | 96 | 95 | 118 | 261 | 412 |
| A | 6 | 1,200 | 3.2-4.5 | 1.0 | 8.2 | 11.3, 14.9 | 126 | 310 | 2,374 | 1,719 | 1,365 |
| A | 12 | 1,200 | 2.4-4.2 | 0.4 | 11.0 | 9.2, 17.1 | 103 | 128 | 1,360 | 875 | 579 |
| B | 3 | 300 | 3.9-4.8 | 2.1 | 8.0 | 5.4, 8.3 | 135 | 115 | 874 | 570 | 309 |
| B | 3 | 300 | 3.9-4.8 | 0.1 | 7.7 | 5.7, 7.3 | 96 | 95 | 119 | 380 | 264 |
| B | 3 | 300 | 3.9-4.8 | 0.9 | 7.3 | 5.5, 9.0 | 97 | 103 | 143 | 461 | 400 |
| B | 6 | 300 | 1.5-4.2 | 4.5 | 20.4 | 8.7, 25.4 | 148 | 742 | 2,462 | 1,674 | 1,265 |
| B | 6 | 300 | 1.5-4.2 | 4.2 | 12.3 | 5.7, 10.2 | 141 | 600 | 1,793 | 1,032 | 795 |

Only on 12 nodes was the leader in the lost site. The runs with 1,200 clients ended before `peel`, so they did not show the losing paths.

- **Distance alone does not make the 888 ms.** On quiet machines the full rate of input crosses three sites with a p99 of under 120 ms, a round trip more than a trickle's.
- **A lack of processors seems enough to make it.** With 300 clients the p99 follows what is stolen: 119, 143 and 874 ms at 0.1, 0.9 and 2.1 vCPUs on 3 nodes, and about 2 s at over 4 on 6 nodes.
- **Our guess of 150 ms was wrong for 1,200 clients.** The 12 machines used 3 to 4.5 of their 8 vCPUs, tunnel included, and each sent about 1 Gbit/s. The median was 128 ms, but the p90 was 332,
  and single changes took 3.4 s, though no session paused for over 0.6 s. So some clients fall behind, and catch up slowly.
  We suspect [the common window](one-window.md#on-a-machine-that-is-short-of-processors), which takes a machine's jitter for a queue. The network also loses or reorders some segments.
  Two runs on B were to compare the window on and off, and neither reached its burst in the time allowed. The one without the window took 80 s to load.

## Capacity

In `apart-policies` each of 300 clients has its own export policy, over 400,000 prefixes. `carrier` and `many-policies` cannot be spread: all their clients send routes, and sources stay with the checker.
On C the two sizes took turns.

| set | sites | nodes | link, Gbit/s | stolen | load, s | join: median client, s | last client, s | burst p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 3 | 3 | 2.7-4.8 | 0.3 | 3.3 | 15.1 | 15.8 | 1,345 |
| A | 3 | 6 | 3.2-4.5 | 0.2 | 2.9 | 6.5 | 7.4 | 259 |
| A | 3 | 12 | 2.4-4.2 | 1.3 | 2.7 | 3.3 | 4.2 | 370 |
| C | 1 | 3 | 2.8-5.6 | 1.1, 1.7, 0.7 | 1.5, 1.3, 1.5 | 9.1, 7.7, 7.6 | 11.1, 9.3, 9.6 | 2,210, 2,136, 1,218 |
| C | 1 | 6 | 2.0-4.7 | 2.2, 3.4, 1.9 | 1.9, 1.3, 1.3 | 5.6, 4.8, 4.1 | 9.1, 5.5, 5.2 | 836, 1,976, 977 |
| B | 1 | 6 | 1.5-4.2 | 4.1 | 2.9 | 5.3 | 9.4 | 5,992 |
| B | 1 | 12 | 1.6-4.1 | 5.0, 4.2, 5.5 | 4.1, 2.6, 4.9 | 3.5, 2.9, 3.8 | 7.7, 8.6, 20.7 | 7,361, 3,476, 6,963 |

Each doubling makes the median client's table 1.4 to 2.3 times as fast. The last client, and a burst, gain only if no machine is slow.

**We meant encoding to be the limit, and it was not.** In the seconds of a join that we sampled, a node's encoders took about half a core together. Output that no clients share is copied
whole to both standbys: 4 GB between nodes for 2.1 GB to peers. On A the slowest link alone needs 5.9, 2.6 and 1.7 s for that, about 40% of what was measured.
The busiest thread, `worker-2`, reached 70 to 98% of a core, most of it in the kernel.

## What stops the next doubling

- **The slowest machine.** It serves its share of the clients, and other nodes' commits wait for it as their standby. A larger cluster more often has one.
- **Work that every node repeats.** Loading 4 million paths took 26 to 30 processor seconds on 3 nodes, 58 on 6 and 94 on 12, and got no faster. Traffic between nodes grew from 0.9 to 1.4 and 2.3 GB.
- **The tail with many clients.** From 6 to 12 nodes, the last of 1,200 clients got its table no sooner. The slowest link needs 10.4 and 7.0 s, against 14.9 and 17.1 measured.

## What else the network showed

- **Healthy nodes lost their ingress addresses** five times in three of the finished runs, because "peers were not heard". Four were in joins, and one followed a death. In one such join a client heard nothing for 4.1 s.
  It also happened in three of the runs that were cut off. The cause was not traced.
- On B, starved nodes were suspended four times, and came back.
- The lab could not name a zone across machines, did not count ingress failovers there, and failed if a run followed another at once. All three are fixed.

## What went wrong

Our time limits were set for quiet machines. On B they cut five runs off, which so have no verdict, and four more never started. The nodes' logs show no session's end before the cut.
So there is no figure for 12 nodes with 300 clients, and those of A are single runs. Measure what is stolen before a series: ten seconds of kernel TCP showed it for C.
