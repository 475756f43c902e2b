# Larger steps in a round, and the idle cores

**The problem.** On 16 nodes with one thread each, `kestrel` loads in 4.5 to 5.1 s, withdraws in 5.1 to 5.3 and announces in 4.3 to 4.6. The targets are 3.5, 3.8 and 2.8 s, and 10 to 14 of the 32 cores idle.
**All three are still missed.** The questions for 32 cores were whether more threads or larger steps reach them, and what bursts and bystanders pay.

## What binds

A flap is 0.9 s (withdrawals) or 1.4 s of input, which one owner's thread bounds, and then a round. In that round a node applies 6,000 to 8,000 batches and makes 2,000 passes.
Nodes that serve an eBGP peer with the full table spend half as much again on export as the mean, and all others wait for them.
In a load one worker is busy throughout the input, while the mean is at half. It probably parses several full tables, as owner and standby.

A node's slots already have their standbys on two nodes, so a chunk crosses two links, and not all as the study assumed.

## The settings

Each row is one run on 32 vCPUs, with LTO: `kestrel`'s load and join, 3 s of its wide burst, and its flap with 500 small changes a second beside the first 3 and 2 s.
*Large* is steps and passes 16 ms apart, a queue of 50 ms, 6,000 routes a trip, and streams that take four times the pass and the lag. Brackets have the nodes' processor seconds.

| threads | | stolen, s | load | withdraw | announce | burst p99, ms | bystanders' p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | unchanged | 2 | 4.0 (60) | 4.9 (83) | 4.9 (79) | 30 | 88, 106 |
| 1 | huge pages | 5 | 5.4 (73) | 4.6 (78) | 4.8 (77) | 28 | 79, 83 |
| 1 | large, and bulk on the sender threads | 0 | 4.5 (48) | 4.2 (61) | 3.9 (55) | 27 | 114, 98 |
| 3 | unchanged | 13 | 3.8 (70) | 6.1 (112) | 5.6 (105) | 68 | 107, 87 |
| 3 | large, with links beside the sessions, and 100 ms of queue for input | 1 | 3.1 (51) | 3.9 (69) | 3.7 (62) | 42 | 118, 103 |
| 2 | large, with sessions and links on the second | 41 | 3.8 (57) | 4.9 (77) | 4.1 (64) | 57 | 189, 149 |

Four more runs lost 97 s or more to the host, or met their time limit. They were one of each of two ways to divide two threads, the first row again, and large steps alone.

- **More threads cost the burst.** They shorten a load, but a flap only together with large steps.
- **Large steps save a quarter of the processor time,** and 0.7 to 1 s of a flap. Bystanders of a withdrawal then miss their 100 ms.

On a slower and noisier machine, without LTO or the burst, bystanders had 91 and 111 ms before. With large steps they had 118 and 111 at a queue of 35 ms, and 152 and 205 at 120 ms.
With a second encoder for the round they had 121 and 115, and the busiest node's export took 0.97 s of a withdrawal. Bulk on the sender threads alone gained nothing there, and bystanders had 113 and 112.
A standby that put off parsing up to 32 MB did not shorten that machine's load. Equal runs there differed by more than any of these settings.

So the large steps are [a patch](../experiments/larger-rounds.patch), without the larger streams.

## Each stage's time, and a second attempt

[Timers](../experiments/round-stages.patch) then showed where the workers' time goes. All figures here are single runs on 32 vCPUs with LTO, after 4 s of burst. **Nothing that was tried reaches a target on 16 nodes, and nothing was taken.**

| seconds, without bystanders | applying | export | journals | sessions | deciding | reading | sending | busy | phase |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| withdraw: the mean worker | 0.40 | 0.70 | 0.10 | 0.59 | 0.21 | 0.31 | 1.14 | 3.5 | 4.3 |
| the busiest | 0.39 | 1.06 | 0.12 | 0.70 | 0.16 | 0.25 | 1.30 | 4.0 | |
| announce: the mean worker | 0.34 | 0.56 | 0.08 | 0.50 | 0.22 | 0.26 | 0.92 | 2.9 | 3.9 |
| the busiest | 0.34 | 0.87 | 0.09 | 0.82 | 0.18 | 0.22 | 1.15 | 3.7 | |
| load: the mean worker | 0.86 | 0.58 | 0.14 | 0.51 | 0.58 | 0.24 | 0.46 | 3.4 | 4.6 |
| the busiest | 0.87 | 0.80 | 0.15 | 1.13 | 0.48 | 0.18 | 0.60 | 4.2 | |

**The busiest worker is busy for over 90% of each phase.** So work binds, and neither credit nor the order of input and round does. Overlapping those two could save no more than its idle 0.2 to 0.4 s, and was not built.
The mean worker's 2.9 s already exceed the announcement's target. That is the roofline of one thread at today's costs.

| 16 nodes | bystanders | stolen, s | load | withdraw | announce | bystanders' p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| unchanged | no | 1 | 4.6 (70) | 4.3 (70) | 3.9 (59) | |
| steps of 24 ms, a queue of 100 ms, three encoders, and four times the input ahead | no | 3 | 4.0 (49) | 4.0 (59) | 3.9 (54) | |
| [bulk on the senders](../experiments/bulk-to-senders-in-order.patch) from two frames on* | no | 1 | 4.2 (52) | 4.2 (72) | 4.0 (62) | |
| unchanged | yes | 14 | 4.8 (66) | 4.7 (81) | 4.7 (77) | 75, 85 |
| unchanged, on a later commit | yes | 2 | 4.5 (60) | 4.4 (74) | 4.2 (70) | 81, 76 |
| bulk on the senders from eight frames on* | yes | 3 | 4.4 (61) | 4.7 (85) | 4.6 (79) | 81, 102 |
| 16 ms, 50 ms, that input, and freed pages kept | yes | 23 | 4.5 (63) | 4.8 (79) | 4.5 (70) | 198, 169 |
| 32 ms and 150 ms | yes | 6 | 4.6 (54) | 4.6 (69) | 4.3 (65) | 283, 165 |
| **5 nodes** | | | | | | |
| unchanged | yes | 5 | 3.0 (30) | 3.4 (53) | 3.3 (50) | 74, 69 |
| bulk on the senders* | yes | 1 | 2.7 (28) | 3.2 (54) | 3.3 (52) | 70, 66 |
| 16 ms and 75 ms, and passes twice as far apart | yes | 55 | 3.1 (31) | 2.9 (42) | 3.0 (40) | 169, 161 |
| 24 ms and 100 ms | no | 2 | 2.9 (29) | 2.9 (35) | 2.7 (32) | |

\* The first load also gathered input without a flood's label, as it does for a crowd. Loads without any switch took 4.2 to 5.9 s, so no load's figure shows a gain.

- **Senders take 0.2 to 0.4 s of sending off a worker, and the flap is no shorter.** The worker makes more turns, and its sessions take 0.1 to 0.2 s more.
- **Three encoders did not shorten the busiest node's export:** it took 1.29 s against 1.06, with those larger steps.
- **Large steps only while no small change has lately come** would meet the withdrawal's target on five nodes, whose scenario has none. But a real network has a few each second, and those would wait twice as long. It was not built.
- **Passes twice as far apart** bring the burst on five nodes from 17 cores to 14, and its median from 10 ms to 14.

Two runs had the switch for the senders set to no effect, as only signed frames reached it. The timers showed that.

**Bug 2640** came to light too. A node with one thread asked for a pool of no encoders, and Rayon reads that as one for each core. The first batch with two large parts started them. Such a node now has no pool.

## Build settings

Four builds ran side by side on 32 vCPUs. Each then ran once, with bystanders. We keep thin LTO with the default units.

| | build, s | stolen, s | load | join | withdraw | announce | burst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| thin LTO, with the lab | 222 | 14 | 4.8 (66) | 1.9 (34) | 4.7 (81) | 4.7 (77) | 29 ms (75) |
| and `codegen-units = 1` | 558 | 6 | 5.1 (73) | 1.8 (31) | 4.7 (79) | 4.4 (72) | 29 ms (74) |
| fat LTO with one unit | 783 | 39 | 5.5 (86) | 1.8 (32) | 5.5 (89) | 4.8 (78) | 32 ms (73) |

**Profile-guided optimisation was not measured.** The instrumented program ran, with counters in a mapped file, but `llvm-profdata` found a profile truncated and merged none.
A profile also fits only one compiler and one version of the crates, so a plain `cargo build` could hardly keep one.

## What is left

- A route must cost a worker less, above all on a node that serves eBGP peers with the full table. Sending and export are half of a flap.
- The queue of a round lies in the log and at export, where small changes cannot pass it. While that holds, every gain from larger steps costs bystanders.
- The first version was not counted beside these.
