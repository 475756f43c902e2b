# Where a flap's time goes

**The problem.** `kestrel` loads in 5 s, withdraws 900,000 prefixes in 5.8 s and announces them in 4.5 s. The targets are 4, 3.5 and 2.8 s.
[The last profile](route-cost.md) was of a replayed log, without sessions. This one is of the whole cluster, at 36f4078c. **No setting tried here meets a flap's target, and none was taken.**

[A patch](../experiments/flap-switches.patch) counts each worker's turns, frames and rows, and changes settings between the phases of a run. Six calls of its `probe/flaps.py` give the full-size figures.
They are from 32 quiet vCPUs, after 5 s of churn, with 500 small changes a second beside each flap. A time limit ended all six runs in their last flaps, so **none has a verdict, a p99 or a peak of memory.**

## What binds

A withdrawal gathers for about 1 s, and then sends some 200,000 routes a second. The busiest worker works for 89% of the phase, and the mean one for 75%.

| the mean worker, in three withdrawals | s |
| --- | --- |
| giving 50,000 frames of 30 KB to the kernel | 0.9-1.1 |
| encoding | 0.5-0.6 |
| writing 20,000 messages to other nodes | 0.3-0.4 |
| applying 8,400 batches of 110 decisions | 0.3 |
| the rest: sessions, TCP, reading, parsing and deciding | 1.7-1.9 |

So applying and encoding are a fifth of the work. If both were free, a withdrawal would still take about 4 s.

**A step sends only 256 KB.** TCP's budget trusts a NIC with more only while that has frames waiting, and a fast one is empty at every step.
So each step visits all of a node's 75 waiting sessions, to send four to eight frames.

That also explains why [bulk on the sender threads](../experiments/bulk-to-senders.patch) gained nothing on a quiet machine. Senders are woken only for eight large frames in one step.
With that patch they took 0.1 to 0.2 s of a flap, beside 11 to 17 s that the workers spent in the kernel.

## The settings

Times are in seconds. The last figure of each cell that has several is from a run in which the allocator was allowed huge pages.

| | load | withdraw | announce |
| --- | --- | --- | --- |
| unchanged | 5.1, 5.1 | 5.8, 5.4, 4.9 | 4.5, 4.4 |
| frames of 24 KB to the senders | | 5.2, 5.2, 5.2 | 4.7 and 4.9, both without huge pages |
| a round advances every 8 ms at most | 4.9 | 5.3, 5.6, 5.1 | 4.8, 4.9 |
| streams take four times the pass and the lag | | 5.3, 5.0, 4.8 | 4.9, 4.6 |
| those streams, and the senders | | 4.9, 5.3, 4.9 | 4.7, 4.8, 4.3 |
| both, a queue of 50 ms, and 6,000 routes a trip | | 5.2, 5.3, 5.2 | 4.9 and 4.7, both without huge pages |
| both, a queue of 40 ms, and advances of 8 ms | 4.3, 4.0 | 4.8, 5.1, 4.9 | 4.6, 4.7 |
| both, 60 ms, 6,000 routes, 12 ms, and passes 2.5 times as far apart* | 3.9 | 4.5, 5.1, 4.8 | 4.3, 4.3, 4.4 |

\* It also acknowledges four times as much ahead of the parser, and applies four times as much in a step.

Only the last row saves much work, a sixth, and its passes would slow every burst. A longer queue seems to shorten a load, but [bystanders pay for it](far-bursts.md#the-same-switches-in-one-room).

## More than 256 KB in a step

Here a NIC that has sent all that it was trusted with counts as busy. There are three nodes with one thread and 75 clients each, and 400,000 prefixes.
Rows took turns, three times, on an overloaded machine. Each cell has the withdrawals, and then the announcements.

| | a worker's turns | the nodes' processor time, s |
| --- | --- | --- |
| unchanged | 2,910-3,310; 3,360-3,680 | 8.3, 8.1, 10.2; 7.1, 7.8, 8.0 |
| more in a step | 1,530-1,780; 1,910-2,060 | 6.1, 6.4, 7.3; 6.1, 6.3, 6.1 |
| and bulk to the senders | 2,210-2,350; 2,380-2,780 | 7.2, 8.2, 7.1; 4.2, 8.7, 6.9 |
| or a budget of at least 4 MB | 1,470-1,710; 2,270-2,370 | 6.0, 7.5, 6.0; 8.1, 7.8, 8.9 |

Trust the turns, and not the seconds: encoding the same rows also took a sixth less time in the second row. This was not timed at full size.

## Loads that are not wholly gathered

In two of six loads, decisions flowed for the first 3 s. In the others they stopped within 0.75 s, and the round began after 2 s.
In three loads on the overloaded machine, 0.6, 0.9 and 8% of UPDATEs counted as no [flood](merging-floods.md) because their peer had not lately had to wait. Those made 1.17, 1.21 and 1.39 million decisions.
Perhaps a peer that only its congestion window holds back never seems to wait. That was not traced.

## Wrong guesses

- That the cost of each route binds, such as rewriting the old decision for an eBGP group. Parsing, rewriting and writing attributes are about 3% of a worker.
- That clients drift apart, so that a route is encoded many times. It is encoded 2.5 times, on nodes with two or three update groups.
- That four nodes and 400,000 prefixes would show what a death costs in `kestrel-midtable`. It cost 0.5, 1.2 and 2.6 s there.
