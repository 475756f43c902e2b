# One stream for the clients that read slowly

## The problem

Four in five of [a carrier's](carrier.md) clients read 0.3 to 0.7 MB/s, and its burst makes about 1 MB/s for each. They drop out of the [shared stream](shared-stream.md) within a second.
Each was then brought from its own view to the present, so its bytes were encoded for it alone and crossed two links for it alone. That made export late, and prompt clients dropped out too.

Three quarters of that churn is on 1,000 prefixes. Half a second of it merges to about half the bytes, which most slow readers can just read.

## The options

| option | why not, or why |
| --- | --- |
| Serve prompt readers first, and space costly passes out | It showed nothing in three runs with up to 24 groups. Slow readers were still encoded alone. |
| Let slow readers lag in the prompt stream | No merging, so twice the bytes, and 70 s for a burst of 15 at 0.3 MB/s. On paper. |
| [A second stream of passes](../experiments/carrier-trials.patch), one each 500 ms | The study's prototype. A pass is one step of 10 ms and more, which prompt clients wait for. Standbys keep up to 30 s of passes, and a takeover journals all of those first. A member leaves at each takeover and each joiner, and cannot return while the burst lasts. Its rate is fixed: readers of 50 to 110 KB/s needed 23 s for a burst of 6. |
| Standbys get recipes instead of bytes | Even free ones saved no processor time. |
| **Milestones** | The exporter fixes an index twice a second, and slow readers go from one to the next by ordinary offers. |

A slow reader asks about twice a second, so wants and records cost it nothing that matters. All that it needed of a stream was that others take the same steps.
So a milestone is known to one exporter only. Takeovers, joiners and the journal are as they were, and a step is at most 4,096 changes of the bulk budget.

## The rules

- **Who follows.** A peer with a backlog of changes, if its table had over 2,048 in the last half second, and another peer of its groups lags too. A peer with a filter, a first table, a refresh or new rules does not, nor one that must [keep the order of withdrawals](withdrawal-order.md).
- **Strides.** A peer that is four milestones behind takes them in one stride, from and to a number that four divides. One that is behind the oldest goes to the last such number. So merging grows with the lag, and nobody leaves to get it.
- **Who waits** at the last milestone: a peer for as long as its output has just waited for it, up to a second. If that was 400 ms for the second time, then for 20 s. Pacing does not wait for such a peer.
- **The end.** Nobody waits once the table has stood still for 100 ms. After a calm half second, all merge to the present.
- **Bounds.** The low watermark waits for 12 milestones at most, or for 4 once old values take half of what would stop floods. A follower had at most seven ranges in a burst. The steps lie in the cache, within its budget.

Passes of the prompt stream changed with it:

- A full link or queue delays a pass for up to 100 ms before it ends the stream. A pass may have four times the changes and twice the bytes, and one that has begun may overdraw the step's work.
- The next pass waits about four times as long as the last took to encode: at most 2 ms for each update group beyond four, and 25 ms in all. Slow readers are served between passes. A change after a quiet moment waits for nothing.
- While passes are costly, churn's trips may take up to 150 ms longer before it loses credit. The study allowed all churn 250 ms, which would also lengthen the queue of an overloaded reference load.

## Figures

**The carrier's burst still misses its 150 ms by far.** Each row is one run on 32 vCPUs, of a build without LTO, and all but the last had counters. Every run kept every promise.
All have 6 nodes, 2,500 clients and 100,000 updates a second. With 8 locations and no placement, a node has the 16 update groups that placement would give it.

| locations, prefixes, seconds of churn | build | burst's p99 | its processor time | GB to peers | stolen, s |
| --- | --- | --- | --- | --- | --- |
| 8, 60,000, 8 | no milestones | 14.8 s | 367 s | 25.4 | 230 |
| | milestones | 3.7 s | 270 s | 20.0 | 24 |
| | and passes at least 20 ms apart | 5.6 s | 286 s | 21.2 | 33 |
| 50, 70,000, 10, placed | and slow for 20 s, the interval by work, and 250 ms for churn | 21.4 s | 565 s | 32.8 | 355 |
| | and bug 832 mended, with this page's allowance for churn | 7.8 s; 8.8 s with a death | 370 s | 27.7 | 70 |

The latency is input that waits at its peers: the last run took in 60% of the rate. Why pacing held it back there was not traced.
In the traces before it, steps to milestones were 2 to 35% of export's counted work. Nearly all the rest was the prompt passes, which kept the exporting thread busy for 60 to 90% of the time, in steps of up to 200 ms.
The study's 105 ms had its factored encoder, `matrix`, which [was built later](factored-encoder.md), and came with a longer interval.

On one node with 212 clients and four busy cores, milestones took the other steps of backlogs from about 55 MB of counted work in 2 s to 29, and slow readers were sent 120 MB instead of 70.

| one run each, beside the baseline of `make scale` | baseline | with this and the other changes of its day | stolen, s |
| --- | --- | --- | --- |
| `many-talkers`: load | 20.7 s | 17.9 s | 6 |
| `rejoin-in-a-crowd`: settled; p99; between nodes | 15.2 s; 82 ms; 18.3 GB | 15.5 s; 149 ms; 14.6 GB | 95 |
| `kestrel`: the two bursts' p99; their processor time | 26, 27 ms | 92, 66 ms; 178, 182 s | 60 |
| d59bd05d with LTO, later on that machine | | 22, 23 ms; 175, 172 s | 11 |

The last two rows differ in the build, in stolen time and in other changes, so **a loss for `kestrel` is not ruled out.** Two earlier runs, with counters compiled in and 56 and 228 s stolen, had 1.2 and 1.3 s.

## Wrong guesses

- That a peer need wait for a milestone only as long as its output had just waited. Receive buffers hide a reader that just keeps up, so each went back to the prompt stream every 8 s, at the cost of two steps of its own.
- That slow readers were most of the encoding. Once they shared, the prompt passes were, and with 50 locations most of those was comparing groups (bug 832).

## What is left

- Prompt clients leave their stream at a takeover, but [no longer for a joiner](streams-beside-copies.md).
- While a table is loaded, slow readers that already have a first table follow milestones through states that merging would have skipped. A small cold start took 110 to 130 s of processor time against 79, and twice the bytes between nodes.
