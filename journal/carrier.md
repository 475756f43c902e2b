# A carrier's Internet plane

## The problem

`carrier` had never finished. At fb308426 its cold start took 186 s, and input then waited over 50 s in a burst of 15 s. With a tenth of the prefixes it waited 40 s, so the table's size was not the cause.

**It still misses every target.** [The first figures at full size](#at-full-size) came later than the rest of this page, which mended only the lab's fault, bug 830.
With [a patch](../experiments/carrier-passes.patch), a smaller cluster takes the burst in sooner. The product has its last row, and [another form](slow-readers.md) of the others. The figures and the roofline are with it, unless they say otherwise.

## What a trace showed

We counted each node's passes, the ends of its streams, and its markers' trips. *Small* below is `carrier --nodes 3 --clients 600 --prefixes 20000 --until burst`, with the whole 100,000 updates a second.
These traces are from a machine with a load average of 200, so they show the causes, and their times are too long.

1. **The lab gave each node four threads (bug 830).** A node with five cores chooses six, and the lab's copy of that rule lacked the case. With four, the links share a thread with export, whose steps took up to 290 ms.
   The links took that for a queue. No session used half its credit while a quarter of the input got through, and 60 streams a second ended on each node for congestion. Each member was then encoded alone.
   All earlier figures of six nodes on 32 cores have this fault.
2. **Passes never paused (bug 831).** The interval was 6 ms, less than a pass takes. The Loc-RIB cannot be written during a pass, so a marker's trip took up to a second.
   Pacing took that for a queue, and cut the mean credit from 70 to 23 KB. But less input does not shorten such a trip, and changes that wait at a peer cannot merge. Three quarters of this churn is on 1,000 prefixes, and would have.
3. **Wants were served in order of arrival (bug 831).** Four in five are of slow readers, so a busy encoder gives a prompt reader no more than those. This one is from reading the code.
4. **Comparing like groups grew with their square (bug 832).** For each location that differed, every group's policy ran on its paths, in each of up to 32 old and new decisions of a route. Also from reading.

## The patch

| change | its cost |
| --- | --- |
| The interval follows the busiest encoder's counted work while the table changes: up to 2 ms for each update group beyond four, and 100 ms in all. | Every change waits that long in such a burst. The goal of 60 ms is given up for this load. |
| Above 25 ms, the limits on a pass grow with the interval, and pacing allows for it. Without the first, a trial at 60 ms ended 25 streams a second as bulk. | A flood may queue 225 ms longer, and a stream may keep four times the bytes if the budget has room. |
| A peer whose output has waited 120 ms for its own window or link is served after the others, and markers do not wait for it. Above 25 ms, such peers share one step for each pass. | They let later wants pass for up to 8 s, and get less during the burst. |
| Like groups are compared only on paths that neighbours share, and not behind a path that all their peers are sent. | None known. |

They were timed only together. A test counts the work of the last.

The simulator's stories pass with it, and so do `carrier-small`, `slow-client`, `places` and `many-policies`. `the_first_seeds_keep_every_promise` was cut off without a result, and the reference load was not timed. That is why it is a patch.

`a_sweep_may_be_decided_one_route_at_a_time` failed once with "is stale", in the shards, which the patch does not change. Its shrunk input has 18 rounds of deciding and no barrier.
So the route probably has all its fallbacks, and waits for a barrier that the model does not expect. That is not confirmed.
Its seed for proptest is `cc 06c21b58845ffa906bc09e0e0dda6d8d3fcdaf635e90bbbf0ad4d6c64756ae12`.

## Figures

Small, with six threads on both sides, in turns on 32 quiet vCPUs, seeds 83001 to 83003. A limit of 38 s cut all six off before their verdict, so these are the last lines of progress, which come seconds apart.

| | 6c194105 | with the changes |
| --- | --- | --- |
| input of the burst that still waited | 0.1 MB at 26.8 s; 2.9 MB at 21.5 s; 5.1 MB at 23.3 s | none at 17.5, 15.1 and 20.1 s |
| sent to the peers by then | 9.7, 6.9 and 7.6 GB | 6.0, 6.0 and 6.7 GB |

Two runs of Small with the changes were judged, on 22 cores of a busy machine, and kept every promise. With seed 1 and a load average of 80, the burst's p99 was 831 ms, while the interval was still at most 46 ms.
Seed 83011 has a third more bytes of input. With a load average of 225 it fell behind, and its p99 was 8.4 s. No run without the changes was judged.

`many-policies`, one run each on that machine, before and after: prompt clients loaded in 13.2 and 16.2 s, for 170 s of processor time both times, and the burst's p99 was 52 and 60 ms. One pair cannot tell a loss from noise.

**Full size**, once, on the 32 vCPUs, which waited 167 s for their host. All input had been taken after 65 s. Clients had read 91 GB by then, and 180 GB after 155 s. The next line of progress was due at 206 s, and did not come, so by then the lab had seen a quiet moment.
The checker was still judging the cold start when the run was cut off at 300 s. Nodes and lab took 83 GiB. So the time for prompt clients is not known, and no gain is shown for the cold start.

## At full size

One run on 32 vCPUs, of which one was stolen on average, without LTO. It had placement, slow readers' shared steps, lanes and the held first load, and **no limit on [export debt](export-debt.md#a-first-load-that-overruns-its-room)**, which stood in for the overrun.

| phase | prompt clients right after | p50 | p99 | the nodes' cores | GB to peers; between nodes |
| --- | --- | --- | --- | --- | --- |
| `cold-start` | 32.5 s | | | 18.3 until then | 119; 69 |
| `burst` | 25.7 s | 5.1 s | 11.3 s | 18.9 | 38; 7.3 |
| `death` | 27.4 s | 7.2 s | 13.2 s | 19.5 | 37; 8.0 |
| `return`, settled after 44 s | 26.8 s | 4.2 s | 11.9 s | 13.5 | 39; 8.9 |

These four were judged and kept every promise, with 7.5 billion advertisements and no lost session. A node took 2.7 GiB. A time limit of 450 s then ended the run in `slower-readers`, so it counts as failed. The scenario's own limit of 280 s is too short.

The bursts are overloaded: input comes at about 60% of the rate. The traced node's prompt clients mostly lacked under 7,000 routes, so the latency is input that waits at its peers.
A profile of 3 s in `return` was flat, with a fifth of the machine idle. Its largest function was `Decision::list`, with 2.2%.

## The roofline

**The burst.** The first of those runs of Small took 209 s of processor time, or 12 cores, and its peers 2. Encoding and applying were 46% of the nodes' time, sessions 25%, links 12% and deciding 12%.
A node has some 50 update groups at either size. So the full size has twice the encoding and links, and four times the sessions and peers: about 11 + 3 + 12 + 2 + 8 = 36 cores, before a table that outgrows the caches.
Six nodes and 2,500 clients with 140,000 prefixes, on 22 shared cores, took in 60% of the rate. The interval was then at most 50 ms. One machine with 32 cores cannot hold a p99 of 250 ms at this cost. Six with 16 cores each should have the room, and were not tried.

**The cold start.** The final tables are about 110 GB, and the slowest client needs over 90 s to read its own. We send 180 GB or more, most likely as rounds decide prefixes before all their paths have come.
At the measured 1.2 GB/s, the prompt fifth alone would take 30 s, after 65 s of input that competes with the slow readers for processors.

## What is left

- Finding a location's list in a decision is 6 to 7% of all time in a burst, and the largest item. Each group searches again, several times for a route.
- Groups that edit routes each gather the same rows: 4 to 5%.
- Congestion of one link still ends all of a node's streams, about once a second at six nodes.
- In the cold start a round released only 700 routes a node for each trip of 300 ms. Its credit does not allow for the interval.
- Half of the checker's time after a burst is the reference's decision process, which runs for each change in each location, and then again for the timing. Small takes over 20 s to judge.
