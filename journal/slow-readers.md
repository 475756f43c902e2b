# One stream for the clients that read slowly

## The problem

Four in five of [a carrier's](carrier.md) clients read 0.3 to 0.7 MB/s, and its burst makes about 1 MB/s for each. They drop out of the [shared stream](shared-stream.md) within a second.
Each was then brought from its own view to the present, so its bytes were encoded for it alone and crossed two links for it alone. That made export late, and prompt clients dropped out too.

Three quarters of that churn is on 1,000 prefixes. Half a second of it merges to less than half the bytes, which most slow readers can just read.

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

