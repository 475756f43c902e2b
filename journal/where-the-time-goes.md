# Where the time goes

**The question.** At full size, how far is each phase from the hardware's limit, and do the nodes compute, send or wait?
Sixteen nodes and 1,200 clients need 32 cores that run nothing else, so we borrowed one such machine.

After each big change, run this as root on 32 idle cores, and replace [the tables](#the-tables). It takes about ten minutes, and needs `perf`.

```sh
make build && scripts/bench/time_spent.py --seed 671    # or name scenarios: "kestrel --nodes 5" services
```

**These runs had a busy host, which took up to 12 of the 32 cores in the long phases.** So their times are up to 2.7 times those of a calm machine, and their bursts overloaded it.
Use them for shares and tails, and the calm column for speed. The machine was a virtual AMD EPYC with 62 GiB, and the program was that of b276fbb6, built with LTO. Only a first trial of the script is left out.

**One gap is not explained.** `kestrel`'s seed 674 lost under two cores after its join. Yet its bursts had a p99 of 331 and 378 ms, and its flaps took a quarter longer than when calm.
The cause may be the watching, this machine, whose fixed work took 8% longer, or a change since 65a3ef65. `make scale` on a calm machine would tell.

## Beside the limit

*Calm* is one run of each scenario at 65a3ef65, from the baseline that `make scale` then had. Latencies are p99.

| scenario | phase | here | calm | limit | calm over limit | how the limit is counted |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel` | load | 6.2; 7.9 s | 5.0 s | 0.3 s | 17 | An estimate: 4M paths at 0.5 µs, and 0.1 µs on each node, over 32 cores. `limit`, which decides nothing, took 0.2 s. |
| | join | 2.5; 4.2 s | 1.8 s | 1.36 s | 1.3 | `limit` here: a server that writes the same 25 GB ready-made |
| | burst | 378; 7,094 ms | 26 ms | 11 ms | 2.4 | [A model](figures-of-0.2.md#distance-from-the-rooflines) of the hops and passes. `limit` has 3 ms when calm, and had 27 here. |
| | withdraw | 7.4; 11.5 s | 6.0 s | 1.68 s | 3.6 | `limit` here |
| | announce | 6.3; 13.3 s | 5.0 s | 1.01 s | 5.0 | `limit` here |
| signed sites | load | 11.0 s | 8.2 s | 0.3 s | 27 | The same estimate for six nodes, and 90 ms between sites |
| | join | 23.8 s | 19.8 s | 5.3 s | 3.7 | [18 million frames at 9.5 µs](signing.md#roofline), of which 7.1 are the peers' kernel |
| | trickle | 236 ms | 101 ms | 90 ms | 1.1 | This protocol's 4½ round trips of 20 ms |
| | burst | 3,897 ms | 942 ms | 90 ms | 10 | The same |
| | site-lost, around the fault | 1,341 ms | 768 ms | 140 ms | 5.5 | The same, and 48 ms of silence before a suspension |
| `services` | connect | 31.4 s | 16.1 s | 1.4 s | 12 | An estimate: 21 GB at the rate of `limit`'s join, and 6M routes at 1 µs over 32 cores |
| | burst | 193 ms | 43 ms | 12 ms | 3.6 | `kestrel`'s model for five nodes |

## How to read the tables

- A node is *done* when the last of its peers has its last UPDATE. Of six nodes, 90% is the fifth. Shares count from the phase's start until then.
- How long a thread ran and stood in the *run queue* is from `schedstat`. Samples of `perf`, 99 a second, split the running time:
  *user* is computing, *to peers* is our own sending, and *sockets* is the links between nodes and reading packets. *Kernel* is the rest, such as waking threads and page faults.
  *Peers' kernel* is the lab's cost: over veth, our thread also runs the bridge and the peer's TCP.
- Sleep is from each thread's `wchan`, read 20 times a second. In *poll* it has no input yet, and in *futex* it waits for a lock or a queue. **Which input it lacks is not measured.**
- *Uncounted* is the remainder: mostly time that the host took. *Awake by tenth* has a digit for each tenth of the phase, and 9 means running or queued for 90% or more.
- With 16 nodes, `worker` does all routing. With five or six it applies decisions and exports, `worker-1` decides, `worker-2` replicates, and `worker-3+` run sessions.
  `sender` signs and sends frames, and `control` runs Raft. `mi_` is the allocator.
- What the watching costs was not measured by itself. It is in *rest*, with the simulated peers.

## After the factored encoder, the sender pool and shards in the leader's site

These are single runs with LTO on a calm machine. `make scale` passed at 2fb687de, and that run is [its baseline](../scripts/bench/scale-baseline.txt) now. The other rows are of d4a9e4b2. Latencies are p99.

| scenario | phase | figure | must | limit | the nodes' cores |
| --- | --- | --- | --- | --- | --- |
| `carrier`, which passed whole in 391 s, with 2,846 MiB a node | cold start: prompt clients; all | 21.9; 129 s | 25 s | 2.2 s, from a guess of 70 processor seconds | 10.0 |
| | burst | **2,345 ms** | 150 ms | 6 cores | 15.4 |
| | death; around it | **5,235; 4,956 ms** | 500 ms | | 15.9 |
| | return; around it | **7,135;** 218 ms | 500 ms | | 14.3 |
| signed sites | load; join | 5.7; 9.7 s | 6; 14 s | 0.3; 5.3 s | |
| | trickle; burst; site-lost | 88; 131; 406 ms | 90; 250; 450 ms | 80; 80; 130 ms, at four round trips | |
| `kestrel` | load; withdraw; announce | **4.5; 5.2; 4.2 s** | 3.5; 3.8; 2.8 s | 0.3; 1.7; 1.0 s | |
| | burst | **26 ms** | 22 ms | 11 ms | |
| `kestrel --nodes 5` | load; withdraw; announce | **2.7; 3.4; 3.1 s** | 2.0; 3.0; 2.3 s | | 10.2; 14.8; 14.0 |
| | burst | **16.4 ms** | 16 ms on 12 cores | 12 ms on 7 | **17.2** |
| `kestrel-kill`; with five nodes | around a follower's and the leader's death | 36, 65; 77, 53 ms | 100 ms | | |
| `services` | connect | 11.8 s | 12 s | 1.4 s | |
| | burst; mass-withdraw; a node | **55; 143 ms; 1,735 MiB** | 40; 100 ms; 1,638 MiB | 12 ms | |
| `kestrel-bystander`, which our limit of 200 s cut off | reset; join; reimport | 74; 74; **145 ms** | 100 ms | | |

Two of those also ran in three turns with 2ac45ee2, on a calm machine. Each cell has all three runs.

| scenario | phase | 2ac45ee2 | f8813e29 |
| --- | --- | --- | --- |
| signed sites | load, s | 7.9, 8.0, 7.9 | 5.7, 5.6, 5.5 |
| | join, s | 14.5, 14.2, 14.0 | 10.5, 11.3, 11.4 |
| | trickle, ms | 101, 100, 100 | 89, 89, 89 |
| | burst, ms | 443, 338, 353 | 155, 145, 157 |
| | site-lost, ms | 518, 541, 545 | 412, 415, 421 |
| `services` | connect, s | 16.0, 16.6, 18.1 | **12.1, 13.0, 12.8** |
| | burst, ms | 62, 64, 72 | **58, 59, 56** |
| | mass-withdraw, ms | 285, 246, 256 | **138, 152, 193** |
| | a node, MiB | 2,113, 2,130, 2,210 | **1,739, 1,745, 1,725** |

The next tables are of f8813e29, on a machine whose host took three or four cores. The other scenarios' shares were not measured again.

**In the burst no thread is full.** The first worker runs for 40% of the time, waits for its encoders or a lock for 18%, and stands in the run queue for 17%. Seven cores idle.
All nodes end within 0.5 s of each other, so there is no tail. The stages wait for one another, chiefly as [the Loc-RIB cannot be written during export's steps](factored-encoder.md). So change that coordination first.
The cold start's last 110 s are the slow clients' reading.

### `carrier --until burst`, seed 691: passed, with 619 s stolen in 251 s on 32 cores

| phase | time, or p50 / p99 | `limit` | input taken, s | half / 90% / last node, s | nodes' cpu s | cores: nodes / rest / idle / stolen | GB: to peers / between nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold-start | 138.47 s |  | 30.99 | 136.23 / 137.55 / 138.47 | 1409 | 10.2 / 4.5 / 14.4 / 2.8 | 121.3 / 66.77 |
| burst | 206.5 / 1843.2 ms |  | 16.53 | 21.80 / 22.06 / 22.21 | 331 | 14.4 / 6.4 / 7.2 / 4.0 | 25.4 / 7.03 |

| phase | threads, % of their time | user | peers' kernel | to peers | sockets | disk | kernel | run queue | poll | futex | pause | disk, other | uncounted | busiest ran | awake by tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold-start | worker ×6 | 27 | 0 | 0 | 0 | 0 | 3 | 9 | 48 | 11 | 0 | 0 | 1 | 33 | `1566663100` |
| cold-start | worker-2 ×6 | 18 | 0 | 0 | 8 | 0 | 7 | 15 | 44 | 0 | 0 | 0 | 7 | 35 | `2677874210` |
| cold-start | worker-3+ ×18 | 11 | 2 | 2 | 0 | 0 | 2 | 12 | 66 | 0 | 0 | 0 | 5 | 25 | `3354431100` |
| burst | worker ×6 | 38 | 0 | 0 | 0 | 0 | 2 | 17 | 20 | 18 | 0 | 0 | 4 | 50 | `7777766420` |
| burst | worker-1 ×6 | 20 | 0 | 0 | 2 | 0 | 3 | 24 | 37 | 7 | 0 | 0 | 7 | 27 | `7666665200` |
| burst | worker-2 ×6 | 15 | 1 | 0 | 8 | 0 | 6 | 30 | 27 | 0 | 0 | 0 | 14 | 30 | `7777766412` |
| burst | worker-3+ ×18 | 15 | 3 | 2 | 0 | 0 | 2 | 24 | 45 | 0 | 0 | 0 | 8 | 31 | `5656665300` |
| burst | control ×6 | 4 | 0 | 0 | 3 | 0 | 2 | 7 | 77 | 0 | 0 | 0 | 7 | 19 | `2211111000` |
| burst | encoder ×30 | 10 | 0 | 0 | 0 | 0 | 1 | 27 | 0 | 62 | 0 | 0 | 0 | 22 | `3555555200` |

| phase | last node (median) | sessions | MB sent | k routes in | busiest thread ran, % | queued, % |
| --- | --- | --- | --- | --- | --- | --- |
| cold-start | n4 | 436 (430) | 20991 (20074) | 4720 (3280) | 35 (34) | 15 (15) |
| burst | n1 | 426 (430) | 4203 (4195) | 186 (186) | 38 (39) | 17 (17) |

| phase | % of the nodes' user time |
| --- | --- |
| cold-start | `rib::export` 20, `core` 14, `mi_` 9, `memmove` 8, `node::sessions` 7, `alloc` 4, `other` 4, `rib::decision` 4 |
| burst | `rib::export` 24, `node::sessions` 9, `mi_` 8, `core` 8, `rib::loc_rib` 5, `alloc` 5, `memmove` 5, `rib::decision` 4 |

## After placement, export debt and the declared rate

This is 772e86e5, built with LTO, on a like machine whose host took 6 to 7 cores in every phase. [The calm times](lanes.md#the-reference-load-before-and-after) are about half of these.
The signed sites' run was cut off by our limit of 400 s for both, and left no table. `services` and `carrier` were not run.

Nodes now take a flap's input in 0.9 to 1.5 s, and all finish together. The shares have hardly moved: one worker on each node computes while 8 to 10 cores idle, so [the order of work](#what-to-speed-up-first) stands.

### `kestrel`, seed 681: passed, with 532 s stolen in 114 s on 32 cores

| phase | time, or p50 / p99 | `limit` | input taken, s | half / 90% / last node, s | nodes' cpu s | cores: nodes / rest / idle / stolen | GB: to peers / between nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | 9.22 s | 0.37 s | 5.96 | 9.21 / 9.22 / 9.22 | 129 | 13.8 / 0.4 / 10.4 / 7.4 | 0.9 / 2.44 |
| join | 2.70 s | 1.48 s |  | 2.56 / 2.65 / 2.70 | 43 | 15.2 / 4.5 / 6.1 / 6.3 | 24.0 / 0.70 |
| burst | 342.0 / 1186.8 ms | 2.0 / 31.3 ms | 10.72 | 10.75 / 10.77 / 10.77 | 156 | 14.3 / 3.0 / 7.3 / 7.4 | 13.0 / 1.14 |
| burst-wide | 120.0 / 429.6 ms | 2.3 / 28.6 ms | 10.01 | 10.03 / 10.03 / 10.04 | 153 | 15.0 / 3.2 / 8.0 / 5.7 | 14.3 / 1.22 |
| withdraw | 12.49 s | 1.66 s | 0.90 | 12.48 / 12.49 / 12.49 | 162 | 12.8 / 3.5 / 8.1 / 7.5 | 31.5 / 2.14 |
| announce | 9.27 s | 1.10 s | 1.50 | 9.24 / 9.26 / 9.27 | 115 | 12.2 / 3.0 / 10.0 / 6.8 | 21.0 / 1.55 |

| phase | threads, % of their time | user | peers' kernel | to peers | sockets | disk | kernel | run queue | poll | futex | pause | disk, other | uncounted | busiest ran | awake by tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load | worker ×16 | 44 | 4 | 0 | 7 | 0 | 8 | 5 | 18 | 0 | 0 | 0 | 14 | 78 | `8777763667` |
| load | control ×16 | 5 | 0 | 0 | 5 | 0 | 4 | 5 | 68 | 0 | 0 | 0 | 13 | 51 | `2211110212` |
| join | worker ×16 | 34 | 10 | 22 | 5 | 0 | 6 | 9 | 4 | 0 | 0 | 0 | 10 | 81 | `6799889997` |
| burst | worker ×16 | 41 | 7 | 4 | 7 | 0 | 4 | 21 | 4 | 0 | 0 | 0 | 12 | 69 | `8887888888` |
| burst | control ×16 | 5 | 0 | 0 | 6 | 0 | 3 | 10 | 62 | 0 | 0 | 0 | 14 | 55 | `2222222222` |
| burst-wide | worker ×16 | 45 | 7 | 5 | 7 | 0 | 4 | 19 | 5 | 0 | 0 | 0 | 9 | 75 | `8988989888` |
| burst-wide | control ×16 | 6 | 0 | 0 | 5 | 0 | 3 | 8 | 62 | 0 | 0 | 0 | 15 | 58 | `2222221222` |
| withdraw | worker ×16 | 35 | 8 | 7 | 6 | 0 | 3 | 17 | 12 | 0 | 0 | 0 | 12 | 66 | `4887777877` |
| withdraw | control ×16 | 4 | 0 | 0 | 4 | 0 | 2 | 8 | 69 | 0 | 0 | 0 | 12 | 40 | `0212211122` |
| announce | worker ×16 | 34 | 7 | 6 | 6 | 0 | 4 | 14 | 17 | 0 | 0 | 0 | 12 | 69 | `3478777878` |
| announce | control ×16 | 4 | 0 | 0 | 4 | 0 | 2 | 7 | 73 | 0 | 0 | 0 | 10 | 36 | `0011121121` |

| phase | last node (median) | sessions | MB sent | k routes in | busiest thread ran, % | queued, % |
| --- | --- | --- | --- | --- | --- | --- |
| load | n4 | 80 (79) | 97 (69) | 45 (37) | 63 (63) | 4 (5) |
| join | n2 | 79 (79) | 1514 (1514) |  | 72 (77) | 18 (9) |
| burst | n11 | 78 (79) | 799 (812) | 235 (5) | 67 (62) | 20 (21) |
| burst-wide | n14 | 80 (79) | 905 (894) | 4 (7) | 70 (67) | 17 (19) |
| withdraw | n12 | 77 (79) | 1905 (1974) | 0 (0) | 59 (59) | 17 (17) |
| announce | n14 | 80 (79) | 1331 (1309) | 0 (0) | 57 (56) | 15 (15) |

| phase | % of the nodes' user time |
| --- | --- |
| load | `rib::loc_rib` 17, `rib::export` 12, `mi_` 10, `rib::decision` 7, `memmove` 6, `alloc` 5, `other` 4, `core` 4 |
| join | `rib::export` 17, `node::sessions` 16, `memmove` 10, `mi_` 8, `alloc` 6, `core` 6, `other` 4, `tcp::send` 4 |
| burst | `node::sessions` 12, `rib::export` 11, `mi_` 10, `rib::loc_rib` 8, `alloc` 6, `core` 5, `memmove` 5, `rib::decision` 3 |
| burst-wide | `rib::export` 11, `node::sessions` 11, `mi_` 10, `rib::loc_rib` 9, `alloc` 6, `memmove` 5, `core` 5, `rib::decision` 4 |
| withdraw | `rib::export` 15, `node::sessions` 12, `mi_` 10, `rib::loc_rib` 9, `core` 6, `alloc` 6, `memmove` 5, `other` 3 |
| announce | `rib::export` 14, `node::sessions` 12, `rib::loc_rib` 8, `mi_` 8, `alloc` 6, `memmove` 6, `core` 5, `other` 4 |

### On a calm machine

One run of `make scale` at 772e86e5, which passed, beside its baseline at 65a3ef65. They did not take turns. Latencies are p99.

| part | baseline | now |
| --- | --- | --- |
| signed sites: load; join; burst; site-lost | 8.2; 19.8 s; 942; 768 ms | 8.0; 14.5 s; 418; 710 ms |
| `kestrel-kill` | 46; 62 ms | 42; 63 ms |
| `rejoin-in-a-crowd`: settled; meanwhile | 15.2 s; 82 ms | 9.9 s; 93 ms |
| `many-talkers`; `data-centre`'s connect | 20.7; 5.8 s | 17.1; 4.8 s |
| **`services`:** connect; burst; mass-withdraw; a node | 16.1 s; 43; 181 ms; 2,088 MiB | **18.4 s; 75; 274 ms; 2,241 MiB** |

**`services` has become slower, and sends a quarter more between nodes,** which is just at the limit of `make scale`. A run at 87158b3d agreed (17.4 s; 68; 286 ms). [The cause](first-thread.md) was that lanes had tripled the batches.

`carrier` ran once there. Its cold start served prompt clients after 26.7 s and all after 133 s, with 2,862 MiB a node. Its burst had a p50 of 2.3 s and a p99 of 6.1 s on 21 cores.
It ended with a failure after 259 s, probably at our limit of 250; we kept no output after the start of `death`. So it has no verdict.

## The tables

### `kestrel`, seed 674: passed, with 96 s stolen in 92 s on 32 cores

| phase | time, or p50 / p99 | `limit` | input taken, s | half / 90% / last node, s | nodes' cpu s | cores: nodes / rest / idle / stolen | GB: to peers / between nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | 6.24 s |  | 4.06 | 6.24 / 6.24 / 6.24 | 89 | 14.0 / 0.6 / 14.2 / 3.2 | 0.9 / 2.42 |
| join | 2.52 s |  |  | 2.33 / 2.41 / 2.52 | 41 | 15.8 / 5.8 / 5.0 / 5.5 | 23.9 / 0.70 |
| burst | 104.8 / 377.6 ms |  | 10.02 | 10.05 / 10.06 / 10.07 | 164 | 16.2 / 4.0 / 9.9 / 1.8 | 13.6 / 1.23 |
| burst-wide | 41.4 / 331.0 ms |  | 10.02 | 10.03 / 10.04 / 10.04 | 168 | 16.6 / 4.4 / 10.1 / 0.9 | 14.7 / 1.50 |
| withdraw | 7.42 s |  | 2.09 | 7.41 / 7.41 / 7.42 | 112 | 14.9 / 5.6 / 11.3 / 0.2 | 31.8 / 2.12 |
| announce | 6.29 s |  | 2.05 | 6.29 / 6.29 / 6.29 | 97 | 15.2 / 5.3 / 11.3 / 0.2 | 21.1 / 1.55 |

| phase | threads, % of their time | user | peers' kernel | to peers | sockets | disk | kernel | run queue | poll | futex | pause | disk, other | uncounted | busiest ran | awake by tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load | worker ×16 | 53 | 3 | 1 | 6 | 0 | 7 | 2 | 22 | 0 | 0 | 0 | 7 | 88 | `9777665767` |
| load | control ×16 | 4 | 0 | 0 | 3 | 0 | 3 | 2 | 82 | 0 | 0 | 0 | 6 | 42 | `1111110101` |
| join | worker ×16 | 36 | 13 | 18 | 4 | 0 | 5 | 13 | 4 | 0 | 0 | 0 | 7 | 78 | `7889999995` |
| burst | worker ×16 | 46 | 8 | 4 | 8 | 0 | 4 | 22 | 5 | 0 | 0 | 0 | 3 | 76 | `9999999998` |
| burst | control ×16 | 8 | 0 | 0 | 6 | 0 | 2 | 6 | 70 | 0 | 0 | 0 | 8 | 69 | `2222222222` |
| burst | forwarder ×16 | 4 | 3 | 1 | 2 | 0 | 4 | 11 | 12 | 0 | 52 | 0 | 11 | 15 | `2222222222` |
| burst-wide | worker ×16 | 49 | 7 | 4 | 9 | 0 | 4 | 19 | 6 | 0 | 0 | 0 | 3 | 82 | `9999999999` |
| burst-wide | control ×16 | 7 | 0 | 0 | 6 | 0 | 2 | 6 | 71 | 0 | 0 | 0 | 8 | 67 | `2222222212` |
| burst-wide | forwarder ×16 | 4 | 3 | 1 | 2 | 0 | 4 | 10 | 11 | 0 | 55 | 0 | 10 | 16 | `2222222222` |
| withdraw | worker ×16 | 48 | 6 | 8 | 6 | 0 | 4 | 10 | 15 | 0 | 0 | 0 | 4 | 82 | `8877887888` |
| withdraw | control ×16 | 4 | 0 | 0 | 3 | 0 | 1 | 4 | 85 | 0 | 0 | 0 | 3 | 35 | `1110110101` |
| announce | worker ×16 | 49 | 7 | 7 | 6 | 0 | 3 | 9 | 16 | 0 | 0 | 0 | 3 | 83 | `7888888887` |
| announce | control ×16 | 5 | 0 | 0 | 3 | 0 | 1 | 4 | 83 | 0 | 0 | 0 | 4 | 42 | `1111111110` |

| phase | last node (median) | sessions | MB sent | k routes in | busiest thread ran, % | queued, % |
| --- | --- | --- | --- | --- | --- | --- |
| load | n10 | 82 (79) | 128 (69) | 1111 (47) | 86 (70) | 2 (2) |
| join | n7 | 80 (79) | 1510 (1510) |  | 74 (77) | 19 (13) |
| burst | n1 | 79 (79) | 854 (847) | 13 (8) | 71 (69) | 21 (23) |
| burst-wide | n11 | 78 (79) | 904 (917) | 210 (9) | 78 (72) | 16 (19) |
| withdraw | n14 | 80 (79) | 2026 (1988) | 0 (0) | 76 (72) | 9 (9) |
| announce | n8 | 79 (79) | 1317 (1317) | 0 (0) | 68 (71) | 8 (9) |

| phase | % of the nodes' user time |
| --- | --- |
| load | `rib::loc_rib` 20, `rib::export` 11, `rib::select` 10, `mi_` 8, `memmove` 6, `core` 5, `alloc` 4, `rib::adj_in` 4 |
| join | `node::sessions` 19, `rib::export` 15, `mi_` 8, `memmove` 8, `alloc` 7, `core` 6, `tcp::send` 4, `other` 4 |
| burst | `node::sessions` 11, `rib::export` 10, `mi_` 9, `rib::loc_rib` 9, `alloc` 6, `core` 5, `other` 5, `memmove` 4 |
| burst-wide | `node::sessions` 12, `rib::export` 11, `mi_` 9, `rib::loc_rib` 7, `alloc` 6, `core` 5, `memmove` 5, `other` 4 |
| withdraw | `rib::export` 18, `node::sessions` 10, `rib::loc_rib` 10, `mi_` 8, `core` 6, `alloc` 5, `memmove` 5, `other` 4 |
| announce | `rib::export` 16, `node::sessions` 10, `rib::loc_rib` 10, `mi_` 8, `core` 6, `memmove` 5, `alloc` 5, `rib::select` 4 |

### `kestrel`, seed 671: passed, with 792 s stolen in 126 s on 32 cores

| phase | time, or p50 / p99 | `limit` | input taken, s | half / 90% / last node, s | nodes' cpu s | cores: nodes / rest / idle / stolen | GB: to peers / between nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | 7.86 s | 0.20 s | 5.04 | 7.85 / 7.86 / 7.86 | 98 | 12.3 / 0.5 / 11.6 / 7.5 | 1.0 / 2.64 |
| join | 4.23 s | 1.36 s |  | 4.02 / 4.11 / 4.23 | 53 | 12.2 / 3.4 / 4.1 / 12.4 | 24.8 / 0.73 |
| burst | 1175.6 / 7094.3 ms | 2.1 / 27.3 ms | 16.84 | 16.88 / 16.89 / 16.89 | 208 | 12.2 / 2.2 / 7.1 / 10.6 | 12.3 / 1.16 |
| burst-wide | 5333.0 / 5906.4 ms | 1.9 / 18.5 ms | 15.02 | 15.05 / 15.05 / 15.06 | 189 | 12.5 / 2.6 / 7.2 / 9.7 | 14.5 / 1.30 |
| withdraw | 11.53 s | 1.68 s | 2.46 | 11.52 / 11.53 / 11.53 | 144 | 12.3 / 4.3 / 8.9 / 6.5 | 32.8 / 2.19 |
| announce | 13.30 s | 1.01 s | 5.87 | 13.30 / 13.30 / 13.30 | 155 | 11.6 / 2.8 / 7.6 / 10.1 | 22.5 / 1.68 |

| phase | threads, % of their time | user | peers' kernel | to peers | sockets | disk | kernel | run queue | poll | futex | pause | disk, other | uncounted | busiest ran | awake by tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load | worker ×16 | 41 | 3 | 0 | 7 | 0 | 9 | 3 | 24 | 0 | 0 | 0 | 14 | 79 | `8456545777` |
| load | control ×16 | 3 | 0 | 0 | 4 | 0 | 3 | 4 | 78 | 0 | 0 | 0 | 10 | 35 | `1201100111` |
| join | worker ×16 | 23 | 16 | 9 | 3 | 0 | 5 | 19 | 5 | 0 | 0 | 0 | 20 | 58 | `6889877566` |
| burst | worker ×16 | 28 | 9 | 2 | 6 | 0 | 4 | 32 | 5 | 0 | 0 | 0 | 15 | 52 | `8887868777` |
| burst | control ×16 | 4 | 0 | 0 | 6 | 0 | 3 | 12 | 56 | 0 | 0 | 0 | 20 | 53 | `2222222222` |
| burst-wide | worker ×16 | 31 | 8 | 3 | 5 | 0 | 4 | 29 | 5 | 0 | 0 | 0 | 15 | 55 | `7867778888` |
| burst-wide | control ×16 | 4 | 0 | 0 | 6 | 0 | 3 | 11 | 59 | 0 | 0 | 0 | 17 | 54 | `2222222222` |
| withdraw | worker ×16 | 34 | 7 | 5 | 5 | 0 | 4 | 17 | 15 | 0 | 0 | 0 | 12 | 63 | `8868667676` |
| withdraw | control ×16 | 3 | 0 | 0 | 3 | 0 | 2 | 6 | 78 | 0 | 0 | 0 | 8 | 31 | `1111101111` |
| announce | worker ×16 | 29 | 9 | 3 | 5 | 0 | 4 | 21 | 13 | 0 | 0 | 0 | 17 | 58 | `7878747567` |
| announce | control ×16 | 3 | 0 | 0 | 4 | 0 | 2 | 8 | 70 | 0 | 0 | 0 | 12 | 35 | `2222111111` |

| phase | last node (median) | sessions | MB sent | k routes in | busiest thread ran, % | queued, % |
| --- | --- | --- | --- | --- | --- | --- |
| load | n14 | 80 (79) | 75 (77) | 194 (44) | 68 (60) | 3 (3) |
| join | n15 | 75 (79) | 1501 (1564) |  | 54 (55) | 27 (19) |
| burst | n1 | 79 (79) | 775 (771) | 23 (9) | 51 (48) | 30 (31) |
| burst-wide | n4 | 80 (79) | 926 (905) | 4 (8) | 52 (52) | 27 (28) |
| withdraw | n1 | 79 (79) | 2093 (2050) | 0 (0) | 58 (54) | 17 (17) |
| announce | n12 | 77 (79) | 1347 (1400) | 0 (0) | 49 (50) | 21 (21) |

| phase | % of the nodes' user time |
| --- | --- |
| load | `rib::loc_rib` 16, `rib::export` 13, `rib::select` 10, `mi_` 8, `core` 5, `memmove` 5, `other` 4, `alloc` 4 |
| join | `node::sessions` 19, `rib::export` 13, `mi_` 9, `memmove` 7, `core` 6, `alloc` 5, `other` 5, `tcp::send` 5 |
| burst | `node::sessions` 13, `rib::export` 10, `mi_` 9, `rib::loc_rib` 8, `alloc` 6, `core` 6, `other` 4, `memmove` 4 |
| burst-wide | `node::sessions` 13, `rib::export` 12, `mi_` 9, `rib::loc_rib` 8, `alloc` 6, `core` 5, `other` 4, `memmove` 4 |
| withdraw | `rib::export` 16, `node::sessions` 12, `mi_` 9, `rib::loc_rib` 9, `core` 6, `memmove` 5, `alloc` 5, `other` 4 |
| announce | `rib::export` 15, `node::sessions` 13, `rib::loc_rib` 9, `mi_` 8, `alloc` 6, `core` 5, `memmove` 5, `rib::select` 4 |

### `kestrel-sites --signed --nodes 6`, seed 672: passed, with 594 s stolen in 146 s on 32 cores

| phase | time, or p50 / p99 | `limit` | input taken, s | half / 90% / last node, s | nodes' cpu s | cores: nodes / rest / idle / stolen | GB: to peers / between nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | 10.99 s |  | 4.43 | 10.95 / 10.96 / 10.99 | 82 | 7.4 / 1.4 / 15.1 / 8.1 | 1.0 / 1.61 |
| join | 23.78 s |  |  | 22.94 / 23.62 / 23.78 | 381 | 16.1 / 2.8 / 5.3 / 7.8 | 25.3 / 0.58 |
| trickle | 76.7 / 236.2 ms |  | 19.97 | 20.02 / 20.03 / 20.03 | 79 | 3.9 / 0.9 / 23.6 / 3.6 | 0.1 / 0.10 |
| burst | 2345.0 / 3897.3 ms |  | 11.86 | 12.48 / 12.72 / 12.75 | 204 | 16.0 / 4.5 / 4.9 / 6.6 | 9.2 / 1.12 |
| site-lost | 379.4 / 1197.1 ms |  | 10.19 | 10.33 / 10.65 / 11.11 | 194 | 16.2 / 6.6 / 6.0 / 3.1 | 10.7 / 0.96 |
| peel | 27.93 s |  | 11.94 | 27.71 / 27.72 / 27.93 | 490 | 17.6 / 3.4 / 8.5 / 2.4 | 34.8 / 1.53 |

| phase | threads, % of their time | user | peers' kernel | to peers | sockets | disk | kernel | run queue | poll | futex | pause | disk, other | uncounted | busiest ran | awake by tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load | worker ×6 | 20 | 0 | 0 | 0 | 0 | 5 | 4 | 67 | 0 | 0 | 0 | 5 | 27 | `5413212222` |
| load | worker-1 ×6 | 14 | 0 | 0 | 2 | 0 | 5 | 5 | 58 | 7 | 0 | 0 | 9 | 22 | `5275101110` |
| load | worker-2 ×6 | 5 | 0 | 0 | 4 | 0 | 7 | 6 | 63 | 0 | 0 | 0 | 15 | 18 | `3312111211` |
| load | worker-3+ ×18 | 5 | 0 | 0 | 0 | 0 | 3 | 4 | 77 | 0 | 0 | 0 | 10 | 19 | `2122000000` |
| join | worker-2 ×6 | 6 | 0 | 0 | 4 | 0 | 6 | 31 | 35 | 0 | 0 | 0 | 17 | 18 | `5554455552` |
| join | worker-3+ ×18 | 16 | 0 | 0 | 0 | 0 | 5 | 29 | 35 | 0 | 0 | 0 | 14 | 24 | `5654555552` |
| join | sender ×18 | 5 | 37 | 10 | 0 | 0 | 3 | 21 | 0 | 15 | 0 | 0 | 9 | 57 | `9994557994` |
| burst | worker ×6 | 24 | 0 | 0 | 0 | 0 | 2 | 41 | 24 | 0 | 0 | 0 | 7 | 28 | `3768767675` |
| burst | worker-1 ×6 | 10 | 0 | 0 | 2 | 0 | 3 | 39 | 33 | 3 | 0 | 0 | 10 | 15 | `4666565642` |
| burst | worker-2 ×6 | 8 | 0 | 0 | 5 | 0 | 5 | 49 | 19 | 0 | 0 | 0 | 13 | 19 | `5667777774` |
| burst | worker-3+ ×18 | 17 | 0 | 0 | 0 | 0 | 4 | 41 | 26 | 0 | 0 | 0 | 11 | 27 | `5667666664` |
| burst | control ×6 | 4 | 0 | 0 | 4 | 0 | 3 | 13 | 62 | 0 | 0 | 0 | 14 | 18 | `2222222221` |
| burst | sender ×18 | 4 | 25 | 7 | 0 | 0 | 2 | 37 | 0 | 20 | 0 | 0 | 5 | 45 | `3768888896` |
| site-lost | worker ×4 | 28 | 0 | 0 | 0 | 0 | 3 | 27 | 36 | 0 | 0 | 0 | 7 | 33 | `3667765553` |
| site-lost | worker-1 ×4 | 18 | 0 | 0 | 3 | 0 | 4 | 35 | 29 | 2 | 0 | 0 | 9 | 26 | `5655556664` |
| site-lost | worker-2 ×4 | 13 | 0 | 0 | 7 | 0 | 6 | 41 | 21 | 0 | 0 | 0 | 13 | 26 | `6775577774` |
| site-lost | worker-3+ ×12 | 31 | 0 | 0 | 0 | 0 | 4 | 35 | 22 | 0 | 0 | 0 | 7 | 44 | `6766778874` |
| site-lost | sender ×12 | 6 | 42 | 12 | 0 | 0 | 3 | 22 | 0 | 12 | 0 | 0 | 3 | 66 | `6788999996` |
| peel | worker ×4 | 14 | 0 | 0 | 0 | 0 | 2 | 6 | 75 | 0 | 0 | 0 | 3 | 19 | `2321111132` |
| peel | worker-2 ×4 | 10 | 0 | 0 | 7 | 0 | 7 | 14 | 44 | 0 | 0 | 0 | 16 | 26 | `4433342354` |
| peel | worker-3+ ×12 | 37 | 0 | 0 | 0 | 0 | 5 | 14 | 33 | 0 | 0 | 0 | 11 | 45 | `5555554565` |
| peel | sender ×12 | 8 | 55 | 16 | 0 | 0 | 4 | 6 | 0 | 9 | 0 | 0 | 2 | 86 | `9788998999` |

| phase | last node (median) | sessions | MB sent | k routes in | busiest thread ran, % | queued, % |
| --- | --- | --- | --- | --- | --- | --- |
| load | n0 | 210 (210) | 181 (181) | 118 (113) | 23 (24) | 3 (4) |
| join | n3 | 210 (210) | 4040 (4030) |  | 55 (56) | 23 (21) |
| trickle | n5 (leader) | 205 (210) | 14 (15) | 0 (0) | 10 (10) | 2 (3) |
| burst | n1 | 211 (210) | 1414 (1417) | 11 (20) | 40 (39) | 32 (34) |
| site-lost | n1 (leader) | 310 (316) | 2490 (2528) | 23 (156) | 64 (65) | 19 (19) |
| peel | n4 | 320 (316) | 8350 (8292) | 88 (47) | 86 (84) | 4 (6) |

| phase | % of the nodes' user time |
| --- | --- |
| load | `rib::select` 12, `rib::export` 11, `rib::loc_rib` 11, `mi_` 8, `node::sessions` 6, `memmove` 5, `rib::adj_in` 5, `core` 4 |
| join | `node::sessions` 27, `fearless_simd` 10, `tcp::send` 10, `memmove` 7, `mi_` 6, `other` 4, `core` 4, `alloc` 3 |
| trickle | `node::sessions` 26, `mi_` 8, `alloc` 6, `other` 6, `tcp::send` 5, `core` 5, `memmove` 4, `std` 2 |
| burst | `node::sessions` 17, `rib::export` 12, `mi_` 9, `memmove` 6, `alloc` 6, `core` 5, `fearless_simd` 5, `tcp::send` 4 |
| site-lost | `node::sessions` 18, `mi_` 8, `rib::export` 8, `alloc` 6, `memmove` 6, `tcp::send` 6, `fearless_simd` 5, `core` 5 |
| peel | `node::sessions` 29, `tcp::send` 10, `fearless_simd` 8, `mi_` 6, `memmove` 5, `core` 5, `alloc` 5, `rib::export` 4 |

### `services`, seed 67103: passed, with 321 s stolen in 74 s on 32 cores

| phase | time, or p50 / p99 | `limit` | input taken, s | half / 90% / last node, s | nodes' cpu s | cores: nodes / rest / idle / stolen | GB: to peers / between nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| connect | 31.42 s |  |  | 30.62 / 31.33 / 31.42 | 378 | 12.0 / 5.7 / 8.9 / 5.4 | 21.0 / 7.71 |
| burst | 38.4 / 193.3 ms |  |  | 10.05 / 10.05 / 10.06 | 175 | 17.4 / 5.4 / 8.3 / 0.9 | 4.7 / 1.42 |
| relabel | 294.9 / 562.2 ms |  |  | 0.59 / 0.60 / 0.60 | 6 | 8.8 / 8.8 / 14.3 / 0.2 | 0.4 / 0.07 |
| add-target | 19.4 / 21.2 ms |  |  | 0.02 / 0.02 / 0.02 | 1 | 2.6 / 0.0 / 29.2 / 0.1 | 0.0 / 0.00 |
| drop-target | 17.5 / 18.8 ms |  |  | 0.02 / 0.02 / 0.02 | 1 | 1.9 / 1.4 / 28.5 / 0.2 | 0.0 / 0.00 |
| pe-dies | 163.7 / 366.3 ms |  |  | 0.38 / 0.38 / 0.38 | 6 | 14.6 / 7.7 / 9.4 / 0.4 | 0.3 / 0.04 |
| pe-returns | 254.2 / 425.5 ms |  |  | 0.44 / 0.45 / 0.49 | 5 | 11.1 / 6.1 / 14.7 / 0.2 | 0.4 / 0.08 |
| mac-moves | 154.4 / 217.9 ms |  |  | 0.22 / 0.22 / 0.22 | 3 | 12.1 / 2.2 / 7.4 / 10.3 | 0.1 / 0.05 |
| unicast | 7.78 s |  |  | 7.78 / 7.78 / 7.78 | 52 | 6.6 / 3.9 / 6.4 / 15.2 | 1.5 / 0.14 |
| mass-withdraw | 30.7 / 122.6 ms |  |  | 2.62 / 2.62 / 2.62 | 31 | 11.7 / 5.2 / 9.6 / 5.5 | 1.8 / 0.20 |

| phase | threads, % of their time | user | peers' kernel | to peers | sockets | disk | kernel | run queue | poll | futex | pause | disk, other | uncounted | busiest ran | awake by tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| connect | worker ×5 | 62 | 0 | 0 | 0 | 0 | 15 | 11 | 5 | 0 | 0 | 0 | 6 | 81 | `7899999996` |
| connect | worker-1 ×5 | 15 | 0 | 0 | 1 | 0 | 5 | 15 | 29 | 29 | 0 | 0 | 7 | 21 | `6663112330` |
| connect | worker-2 ×5 | 13 | 0 | 0 | 8 | 0 | 7 | 16 | 37 | 0 | 0 | 0 | 18 | 30 | `5554334443` |
| connect | worker-3+ ×15 | 18 | 5 | 2 | 0 | 0 | 4 | 15 | 44 | 0 | 0 | 0 | 12 | 31 | `5564334441` |
| burst | worker ×5 | 76 | 0 | 0 | 0 | 0 | 4 | 12 | 6 | 0 | 0 | 0 | 1 | 81 | `8999999999` |
| burst | worker-1 ×5 | 24 | 0 | 0 | 6 | 0 | 5 | 24 | 19 | 12 | 0 | 0 | 10 | 35 | `5655555555` |
| burst | worker-2 ×5 | 22 | 0 | 0 | 16 | 0 | 9 | 23 | 19 | 0 | 0 | 0 | 11 | 47 | `6767776776` |
| burst | worker-3+ ×15 | 35 | 7 | 3 | 0 | 0 | 4 | 26 | 20 | 0 | 0 | 0 | 6 | 50 | `6777777777` |
| burst | control ×5 | 9 | 0 | 0 | 7 | 0 | 3 | 8 | 62 | 0 | 0 | 0 | 11 | 40 | `2222222222` |
| burst | forwarder ×5 | 4 | 5 | 1 | 3 | 0 | 3 | 19 | 2 | 0 | 52 | 0 | 10 | 17 | `3333333333` |
| unicast | worker ×5 | 15 | 0 | 0 | 0 | 0 | 5 | 9 | 50 | 1 | 0 | 0 | 20 | 20 | `4532122122` |
| unicast | worker-2 ×5 | 4 | 0 | 0 | 7 | 0 | 6 | 12 | 41 | 0 | 0 | 0 | 30 | 17 | `4333222222` |
| unicast | worker-3+ ×15 | 10 | 7 | 1 | 0 | 0 | 3 | 10 | 46 | 0 | 0 | 0 | 24 | 23 | `4432222223` |
| mass-withdraw | worker ×5 | 40 | 0 | 0 | 0 | 0 | 6 | 10 | 42 | 1 | 0 | 0 | 0 | 47 | `5655546762` |
| mass-withdraw | worker-1 ×5 | 18 | 0 | 0 | 3 | 0 | 5 | 12 | 48 | 7 | 0 | 0 | 8 | 29 | `4434443321` |
| mass-withdraw | worker-2 ×5 | 12 | 0 | 0 | 8 | 0 | 8 | 13 | 38 | 0 | 0 | 0 | 21 | 30 | `4444333542` |
| mass-withdraw | worker-3+ ×15 | 24 | 8 | 2 | 0 | 0 | 4 | 12 | 42 | 0 | 0 | 0 | 9 | 51 | `5555544542` |
| mass-withdraw | control ×5 | 3 | 0 | 0 | 3 | 0 | 2 | 4 | 80 | 0 | 0 | 0 | 7 | 17 | `1111101100` |

| phase | last node (median) | sessions | MB sent | k routes in | busiest thread ran, % | queued, % |
| --- | --- | --- | --- | --- | --- | --- |
| connect | n1 (leader) | 240 (240) |  |  | 79 (79) | 13 (11) |
| burst | n3 | 240 (240) |  |  | 81 (81) | 12 (12) |
| unicast | n4 | 238 (239) |  |  | 21 (22) | 9 (9) |
| mass-withdraw | n4 | 238 (240) |  |  | 46 (46) | 10 (11) |

| phase | % of the nodes' user time |
| --- | --- |
| connect | `node::sessions` 16, `rib::loc_rib` 12, `rib::export` 12, `mi_` 8, `core` 7, `memmove` 6, `alloc` 4, `rib::select` 4 |
| burst | `node::sessions` 16, `rib::export` 13, `mi_` 11, `core` 8, `rib::loc_rib` 6, `alloc` 5, `memmove` 5, `rib::select` 3 |
| unicast | `node::sessions` 22, `mi_` 11, `rib::export` 10, `rib::loc_rib` 8, `core` 7, `alloc` 6, `memmove` 4, `smallvec` 4 |
| mass-withdraw | `node::sessions` 18, `rib::export` 12, `mi_` 10, `rib::select` 7, `core` 6, `rib::loc_rib` 5, `memmove` 5, `alloc` 4 |


## Why the last were last

**No phase has a long tail.** The last node ended at most 0.5 s after the 90% mark, and within 5% of the phase if that lasted a second. All nodes export from one log, so they end together.
The last one had a median share of sessions and bytes, and was seldom the same one. In `kestrel`'s join it had stood longer in the run queue: 19% against 13%, and 27% against 19%.

For the same reason, a node that is slow with *input* delays everybody, and shows as no tail. In `kestrel`'s load the three owners of full feeds ran for 84 to 88% of the time, and the median node for 70% (seed 674).

## What to speed up first

1. **Applying and exporting, which have one thread on each node.** In `services`' connect and burst that thread slept for 5 to 6% of the time, and the deciding thread for 31 to 58%.
   Half of the deciding thread's sleep in the connect is on a lock, probably the Loc-RIB's. In `kestrel`'s flaps the one worker slept for 13 to 16%, while 8 to 11 cores idled.
   So split that work over threads, and make a route cheaper: even with little stolen, a flap cost the nodes 5 to 8 times the processor time of `limit`. No function of ours has over 8%, so tuning one will not do.
2. **The coordination of a load between sites.** This is the one bulk phase that mostly waits, and the furthest from its limit. The routing threads slept for 63 to 77% of the time, and 15 cores idled.
   All input was acknowledged after 4.4 s of 11, and from then on no kind of thread was awake for 30% of any tenth. First trace what the [rounds](merging-floods.md) and barriers wait for.
3. **The cost of a signed frame.** A join took 22 µs for each, against 9.5. Its burst fills the machine: routing and sender threads stood in the run queue for 37 to 49% of the time.
   But 44% of the nodes' processor time in the join, and 29% in the burst, is the peers' kernel. Judge any gain on separate machines too.
4. **A burst's headroom.** With a third of the cores stolen, `kestrel`'s p99 went from 26 ms to 7 s. With two cores stolen the workers slept for only 5%, and the Raft leader's thread ran for 69%. More nodes cannot share that thread's work.

Disks took no time that shows, and spreading or repeating slow nodes' work would gain under 5%. `kestrel`'s join and the trickle between sites are within twice their limits.
`carrier` was not run, and should be the next row. `limit` was not run with signatures.

## Other runs on that machine

`services` passed on ten new seeds, 67101 to 67110, with 55 to 395 s stolen in each.
**`kestrel-rolling` failed** on seed 673, with 1,013 s stolen in 167 s: the last node's restart began at 126 s, and the churn ends at 120. A restart took 5 to 15 s.
The run ended there, so that phase's routes were not checked. It was not repeated, and whether the host alone caused it is not known.

`kestrel-rolling` with seed 673 outlasted its churn on the busy machine at b276fbb6, and passed on a calmer one at 40db9618 (one run each).
