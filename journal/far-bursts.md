# Where a burst waits between sites

**The problem.** `kestrel-sites` had a `burst` p99 of [888 ms at a407dad2, and 465 at bc515307](speed-as-deployed.md), in one run each. The target is 250 ms, and the roofline 90.
A trace found three waits. [Two are mended](#at-full-size), by more barriers and fallbacks between sites. The third, for credit, comes when nodes are short of processors, and is not.

## Method

[A patch](../experiments/far-burst-trace.patch) counts barriers, holds and parked routes, and samples the busy sessions at every tick. Its script switches remedies between the phases of one run:

    python3 scripts/bench/switches.py kestrel-sites 702 b b:1=75,4=150,5=15,6=10

Until [At full size](#at-full-size), and unless noted, there are 6 nodes in three sites 20 ms apart, 60 clients, 110,000 or 200,000 prefixes, and skewed bursts of 80,000 updates a second for 5 or 6 s.
**The machine was overloaded by other work,** with a load of 40 to 75 on 32 vCPUs. So the runs show what follows when nodes are slow, and not how slow they are at full size.

## The three waits

A *trip* is that of a [pacing](distance-and-credit.md) marker. These are two stretches of one burst, with the program's own settings.

| | trip | a node's barriers a second | holds a second | ticks in which the two busiest peers had no credit |
| --- | --- | --- | --- | --- |
| three calm seconds | 86-91 ms | 31-33 | 0 | 0 of 118 |
| the next three | 240-316 ms | 13-15 | 2-6 | 42 of 92 |

1. **Credit falls below the busiest peers' rate.** A trip may take 170 ms at this distance. Beyond that, credit decays to the least rate, also if the peer has built no queue.
   The two upstreams send about 1 MB/s each. With holds switched off and trips of 220 to 270 ms, one had no credit in 15 to 17 of 18 or 19 ticks.
   The least rate's 58,000 prefixes a second are packed ones. An UPDATE is charged three prefixes more, so it is 10,500 UPDATEs of two prefixes, which is about what an upstream sends.
   Input is also charged in full until it has committed, which takes two fifths off that behind a far journal (see below).
2. **Holds return when barriers are slow.** A route with λ inputs a second meets a quiet barrier of length T with a chance of e^(-λT). At 55 a second that is 25% for 25 ms, and 5% for 55 ms.
   [Patience](burst-latency.md#holds) ends after about a second, so the slower barrier also gets half as many tries. There were 7 to 16 holds in 5 s, and the busiest peer was held in 4 to 23% of its ticks.
3. **Routes with 16 fallbacks are parked** until they are proven. They had 0.7 to 1.3% of all input that counts, which is enough to set a p99.

With all three switched off, and in a calm moment with trips of 72 to 80 ms, the p99 was 124 ms. The calm may explain that alone: on separate machines, 6 unchanged nodes with 120 clients had 118 ms.

## What was tried

Each figure is one burst. The first of each cell is of seed 601, and the others took turns under seed 621.

| | p99, ms | mean trip, ms | holds | parked input, % |
| --- | --- | --- | --- | --- |
| unchanged | 1,619; 977, 472, 392 | 211; 241, 156, 98 | 11; 16, 11, 7 | 0.7; 1.3, 1.3, 0.8 |
| the expected refund on top of the least credit | 319; 652, 516, 421 | 139; 221, 201, 126 | 8; 18, 17, 10 | 0.5; 1.9, 1.5, 1.4 |
| and patience for 100 barriers or 3 s | 1,337 | 240 | 5 | 2.8 |
| and 64 fallbacks | 1,044 | 254 | 2 | 0 |
| and patience for 150 barriers or 5 s | 186; 795, 397, 246 | 103; 283, 185, 128 | 0; 0, 0, 0 | 0; 0.1, 0, 0 |

The p99 follows the trip, and so the machine's other load, more than any switch. On 9 nodes with 400 clients the last row had 3 to 7 holds against 15 to 22. That run was cut off before it gave latencies.

More patience and more fallbacks together ended holds and parking, and had the lower p99 in all four turns.

**[The expected refund](../experiments/expected-refund.patch) wins back only a third of what the journal costs.** These are UPDATEs of two prefixes a second, for one session on virtual time with its credit at the least rate.

| commit; trip, ms | unchanged | with the refund |
| --- | --- | --- |
| 5; 100 | 10,538 | 10,525 |
| 30; 100 | 6,583 | 7,897 |
| 55; 150 | 6,105 | 7,392 |

It samples the uncommitted input when a marker returns, which is probably when a waiting peer has least of it. The commit's measured time was not tried instead.

## At full size

These are `kestrel-sites` itself, on 32 vCPUs of which other work took up to eight, and the host at times several more. Each figure is the p99 of one burst of 8 s, in ms. Rows took turns within a run.

| | seed 702 | holds | parked input, % | seeds 704, 706 |
| --- | --- | --- | --- | --- |
| unchanged | 372, 202 | 24, 6 | 1.6, 0.9 | |
| twice the first credit as a floor | 189 | 4 | 0.7 | |
| 150 barriers and 75 fallbacks | 174, 146 | 0 | 0 | 145; 199, 133 |
| and the expected refund | 143 | 0 | 0 | |
| or the first credit as a floor | 140 | 0 | 0 | 148 |
| 240 barriers and 200 fallbacks | | 0 | 0 | 164 |

**What we do** (f527f505). Each 4 ms of the round trip between the nodes gives a route its barriers and its 16 fallbacks once, up to five times. So one room is unchanged.
Only decisions of up to 512 bytes get the further fallbacks, which bounds a route's memory. The refund and the floor gained no more than two equal bursts differ, and were not taken.

**The price.** In a burst between sites, a route that never rests keeps a hidden withdrawal back for about 5 s, and not 1.

**The first form** gave a route half as many fallbacks as barriers. But slow barriers are fewer, just when a route needs more fallbacks.
With trips of over 200 ms it parked 1.3 and 0.5% of input, and the longest delays were 3.2 and 1.9 s. With 80 fallbacks they were 1.6 and 1.3 s.

**It is no cure for a lack of processors.** Whole runs took turns here too, and the host's steal time decided more than the program did. [Performance](../docs/performance.md) has the runs on an otherwise idle machine.

| seed | before: burst p99, ms; steal, s | f527f505 |
| --- | --- | --- |
| 721 | 548; 65 | 655; 96 |
| 722 | 181; 18 | 359; 143 |
| 723 | 427; 299 | 220; 78 |

## The same switches in one room

None of these was taken. All are `kestrel` on 16 nodes, on the same machine.

**A higher least rate for churn.** The signed `burst-wide` has a cliff, which is the first wait. It had a p99 of 50 to 69 ms while trips took under 35 ms. At 69 ms the busiest peers' credit fell below their rate, and the p99 was 436.
So input that is no flood was given four times the least rate. These are five turns on 28 vCPUs, with 7 to 32 s of steal time in each burst of 5 s.

| | p50, ms | p99, ms | longest, s | trip, ms |
| --- | --- | --- | --- | --- |
| unchanged | 372-757 | 946-1,624 | 1.1-1.7 | 102-162 |
| four times | 85-160 | 727-2,507 | 1.4-5.0 | 170-222 |

The queue moves from the sources to the slowest node, whose clients then wait longer. Beside a peer that floods, bystanders had a p99 of 154 and 102 ms, against 97 and 103.

**More credit for a flap** makes it no faster. A node here has one routing thread, and the 16 nodes keep 15 cores busy, so that thread binds while a third of the machine is idle.
A profile has no function of ours above 3% of it. Only the first row is two turns.

| | withdraw, s | announce, s | bystanders' p99, ms |
| --- | --- | --- | --- |
| unchanged: a queue of 25 ms, and 3,000 routes more a trip | 4.7, 4.7 | 4.2, 4.1 | 59-72 |
| 50 ms | 5.2 | 4.5 | 95-99 |
| 50 ms, 6,000 | 5.1 | 4.7 | 94-110 |
| 100 ms, 12,000 | 5.2 | 4.8 | 150-196 |
| passes twice as far apart | 5.0 | 4.6 | 58-66 |

**Three threads a node** (`--threads 3`) took 4.2 and 3.8 s to withdraw, 3.9 and 3.5 s to announce, and 3.5 s to load, on 17 to 20 cores. But in a whole run beside other work the skewed burst's p99 was 371 ms,
against 75 with one thread and 34 with two. A node with two cores therefore keeps one thread by default.

**A burst's intervals** (passes, barriers, rounds, proposals, a worker's turns) gained nothing. In the calmest bursts every setting had a p99 of 21 to 26 ms, and the unchanged program 20 and 27.

## Wrong guesses

- That more patience alone would do. The routes are then parked for longer: the longest delay was 3.9 s.
- That the least rate is twice what an upstream needs in the burst. That left out the charge for each UPDATE.
- That more credit alone would do. With a floor of twice the first credit and trips of 300 ms, the p99 was 2.3 s. The busiest peer had credit, but its window was shut in nearly every tick, for a reason that was not traced.

## What is still open

- No commit was shown to have made the burst slower. One program ranged from 392 to 1,858 ms here, so two single runs may differ by chance. Nothing was bisected.
- With 1,200 signed clients on separate machines, the p99 was 1.4 to 2.4 s with processors to spare. That points at sending, which these runs hardly load.
- Credit cannot tell a slow node from a queue, so a cluster that is short of processors throttles churn that it might have carried.
- `site-lost`, `load`, the lone update's 4½ round trips, and the late delays after a death on 5 nodes were not traced.
