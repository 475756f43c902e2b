# Where a burst waits between sites

**The problem.** `kestrel-sites` had a `burst` p99 of [888 ms at a407dad2, and 465 at bc515307](speed-as-deployed.md), in one run each. The target is 250 ms, and the roofline 90.
A trace found three waits. **None is mended:** two remedies were written, but neither was timed at full size or on a quiet machine.

## Method

[A patch](../experiments/far-burst-trace.patch) counts barriers, holds and parked routes, and samples the busy sessions at every tick. Its script switches remedies between the phases of one run:

    ARGS="--nodes 6 --clients 60" python3 scripts/bench/switches.py sites 621 more refund old

Unless noted, there are 6 nodes in three sites 20 ms apart, 60 clients, 110,000 or 200,000 prefixes, and skewed bursts of 80,000 updates a second for 5 or 6 s.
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

**[More patience and more fallbacks together](../experiments/far-patience.patch) should be timed first.** On six nodes they ended holds and parking, and had the lower p99 in all four turns.
The patch scales both by the distance, so one room is unchanged. In that form it has not been timed. Together with the refund it passes 200 seeds of the simulator, whose links are too short to bring it into play.
Its price is that, in a burst between sites, a route that never rests keeps a hidden withdrawal back for 5 s and not 1.

**[The expected refund](../experiments/expected-refund.patch) wins back only a third of what the journal costs.** These are UPDATEs of two prefixes a second, for one session on virtual time with its credit at the least rate.

| commit; trip, ms | unchanged | with the refund |
| --- | --- | --- |
| 5; 100 | 10,538 | 10,525 |
| 30; 100 | 6,583 | 7,897 |
| 55; 150 | 6,105 | 7,392 |

It samples the uncommitted input when a marker returns, which is probably when a waiting peer has least of it. The commit's measured time was not tried instead.

## Wrong guesses

- That more patience alone would do. The routes are then parked for longer: the longest delay was 3.9 s.
- That the least rate is twice what an upstream needs in the burst. That left out the charge for each UPDATE.
- That more credit alone would do. With a floor of twice the first credit and trips of 300 ms, the p99 was 2.3 s. The busiest peer had credit, but its window was shut in nearly every tick, for a reason that was not traced.

## What is still open

- No commit was shown to have made the burst slower. One program ranged from 392 to 1,858 ms here, so two single runs may differ by chance. Nothing was bisected.
- With 1,200 signed clients on separate machines, the p99 was 1.4 to 2.4 s with processors to spare. That points at sending, which these runs hardly load.
- The signed `burst-wide` may be the first wait too, as a trip in one room may take only 50 ms, and [credit for longer trips helped it before](signing.md#what-each-gains). It was not traced.
- `site-lost`, `load`, the lone update's 4½ round trips, and the late delays after a death on 5 nodes were not traced.
