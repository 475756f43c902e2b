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

## What is left

- Input and the round do not overlap. With the 1.7 s of a join as the least that the round can take, an announcement needs 3.1 s.
- The queue of a round lies in the log and at export, where small changes cannot pass it. While that holds, every gain from larger steps costs bystanders.
- The first version was not counted beside these.
