# Where a burst waits between sites

**The problem.** `kestrel-sites` had a `burst` p99 of [888 ms at a407dad2, and 465 at bc515307](speed-as-deployed.md), in one run each. The target is 250 ms, and the roofline 90.
A trace found three waits. [Two are mended](#at-full-size), by more barriers and fallbacks between sites. The third, for credit, comes when nodes are short of processors.
[A second trace](#a-second-trace) found four rules that then make things worse. Two were bugs, and are fixed.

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

## A second trace

[Whole runs](figures-of-0.2.md#targets) of f527f505 had a p99 of 324 to 1,055 ms. [Another patch](../experiments/far-credit-trace.patch) also traces the links' credit, shared streams and the peers' sockets.
These runs had 22 vCPUs at a raised priority, beside other work with a load of 80 to 240. Each figure is one burst of 80,000 updates a second over 400,000 prefixes, and rows took turns within a run.

**f527f505 is in effect, and gains where nodes keep up.** The lab delays the links before any node starts, and the nodes measure a distance of 21 ms. With 9 nodes and 300 clients, trips take 100 to 120 ms (seed 8503):

| | p99, ms | longest, ms | holds |
| --- | --- | --- | --- |
| without f527f505 | 444, 368, 400 | 1,081-1,229 | 7, 10, 3 |
| with it | 177, 212, 166 | 327-416 | 0 |
| and 216 fallbacks | 176, 180, 193 | 357-378 | 0 |
| or the fix of bug 851 | 161, 182, 179 | 329-405 | 0, 2, 0 |

The 177 ms are of the run's first burst, so nothing needs to warm up.

### Slow nodes

With 12 nodes and 750 clients, a routing thread is about 90% busy, and trips take 240 to 310 ms. Three rules then add to the delay.

1. **A peer's credit decays** from 230 KB to under 100 KB within 6 s, and input that waits for its commit takes 30 to 50 KB of that. ba652dd5 lets the least rate of churn grow with the distance, as the first credit does.
   A table keeps the old least rate, and the longest queue of 250 ms still binds both.
2. **A parked route waited for all 150 barriers:** [bug 851](bugs/flow/bug-851-parked-route-waits-for-seconds.md).
3. **A busy standby looks like a narrow link.** Its late acknowledgements cut the journal's credit. Passes then back up, which ends shared streams, and every client costs journal records again.
   0ed6372b lets a far link queue for two round trips, still within 25 to 50 ms. At 20 ms that is 40 ms in place of 25.

| seed 8503; each row adds to the last | p99, ms | longest, s | parked input, % | holds | streams ended by a full link |
| --- | --- | --- | --- | --- | --- |
| f527f505 | 1,460, 1,067, 583 | 3.3, 2.8, 1.9 | 2.9, 1.6, 0.1 | 19, 7, 1 | 215, 181, 196 |
| the least rate | 771, 860, **1,128** | 3.2, 1.9, 3.5 | 0.4, 1.4, 0.2 | 4, 7, 8 | 283, 169, 341 |
| bug 851 | 719, 501, 783 | 3.1, 1.6, 2.4 | 0, 0.1, 0 | 6, 10, 2 | 220, 263, 338 |
| the link's queue | 684, 502, 631 | 1.3, 1.5, 1.4 | 0.1, 0, 0.1 | 17, 15, 12 | 112, 86, 180 |

The least rate's own gain is the least certain. Under seed 8504 it had 424 and 366 ms, against 373 and 452.
The first credit as a floor for churn had 583 and 380 ms, against 956 and 1,659, but no queue would ever lower that.
A floor of 400 KB for every link had 775 and 588 ms in that run, and would flood a narrow card.

**Both were taken,** after [whole runs in turns](figures-of-0.2.md#the-last-five-changes). Their price: several peers that churn too fast reach the queue of 250 ms sooner, and a full link of 13 to 50 ms queues up to 25 ms longer.
An earlier whole run at full size, with both bugs' fixes and an unrelated trace, had a load of 10.4 s and a burst's p99 of **1,863 ms** (seed 85103), which is worse than every published run.
That machine ran nothing else, but its vCPUs waited 77 s for the host, and no run of the unchanged program finished beside it.

**Not taken:** passes 15 ms apart, with half as many rounds. At full size that had 1,246 ms against 2,014 to 3,410, in one burst. It would delay single changes, which only just meet their target.

### The load

In two of three loads at full size on 8 to 10 cores, the log stood still for over a second: [bug 850](bugs/flow/bug-850-far-log-stalls.md).

| seed | before: load, s; longest commit, ms | with the fix |
| --- | --- | --- |
| 8502 | 11.7; 1,935 | |
| 8521 | 11.3; 375 | 12.4; 425 |
| 8522 | 12.6; 1,836 | 10.9; 342 |

Under seed 8502 the last 4 s had no input from the two largest peers. They went to deciding the postponed routes, with trips of 240 to 300 ms.

### The loss of a site

With 16 nodes and 200 clients, the p99 around the loss was 526, 865 and 469 ms. The log stands still for 230 ms. A session whose journal has stalled takes that for a narrow link:
in one trace its window's reach fell from 1 MB to 23 KB, and took 0.4 s to grow back. That is unchanged. A floor of 64 KiB for the links' credit did not shorten the stall.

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

- That whole runs never reached f527f505, because the distance is the shortest round trip ever.
- That more patience alone would do. The routes are then parked for longer: the longest delay was 3.9 s.
- That the least rate is twice what an upstream needs in the burst. That left out the charge for each UPDATE.
- That more credit alone would do. With a floor of twice the first credit and trips of 300 ms, the p99 was 2.3 s. The busiest peer had credit, but its window was shut in nearly every tick, for a reason that was not traced.

## What is still open

- No commit was shown to have made the burst slower. One program ranged from 392 to 1,858 ms here, so two single runs may differ by chance. Nothing was bisected.
- With 1,200 signed clients on separate machines, the p99 was 1.4 to 2.4 s with processors to spare. That points at sending, which these runs hardly load.
- Credit cannot tell a slow node from a queue, so a cluster that is short of processors throttles churn that it might have carried.
- The lone update's 4½ round trips, and the late delays after a death on 5 nodes were not traced.
