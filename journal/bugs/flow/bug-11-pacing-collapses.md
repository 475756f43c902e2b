# Bug 11: three returning feeds took two minutes

**How it showed.** At Kestrel's size, on 16 nodes and 24 or 16 cores, three full feeds that came back took 30 to 142 s to reach the clients. Routes came
steadily, and no thread had a backlog.

**Cause.** [Pacing](../../urgent-before-bulk.md) took all of a marker's trip, but six round trips, for a queue, and cut the credit until the trip took 50 ms.
But a marker waits for the slowest of 16 nodes, each of which must send a pass to 75 sessions, however few routes it has. We forced the credit of three
feeds to fixed values, on 24 cores after a restart of every node:

| credit of each | 8 KiB | 32 KiB | 128 KiB | 256 KiB | 512 KiB |
| --- | --- | --- | --- | --- | --- |
| a marker's trip, in ms | 38-53 | 44-59 | 69-102 | 106-161 | 203-283 |
| input, in MB/s | 0.4-0.5 | 1.4-1.9 | 2.7-4.7 | 4.1-5.3 | 3.8-4.7 |

So with no queue a trip took about as long as was allowed. A few milliseconds decided whether credit grew or fell to its least, at which the feeds' 75 MB
take two and a half minutes. Also, when markers came back together, the first of them were taken for those of a peer that does not use its credit.

**Fix.** A node with a flood that has little credit and is not earning more calls a *lull* (`node/lull.rs`). All floods in the cluster slow to a 16th of
the least credit for four trips, and the last two are timed. For the next 3 to 6 s a trip may take eight times as long as that, and at most 200 ms more.
All nodes use the one figure. Markers that come back together count as one.

**Test.** In `node/pacing.rs`, `a_trip_that_is_long_without_any_queue_does_not_starve_a_flood`. Without lulls the slowest stage is busy for 58% of the
time with trips of 45 ms, 7% with 70 ms and 1% with 150 ms, and with them for 85 to 94%. `no_flood_takes_a_queue_for_a_long_trip_be_it_its_own_or_anothers`
holds costly routes to the same 90 ms as before, also with floods on eight nodes.

**Figures.** Each is a single run on 24 cores, and none is from a quiet machine.

| | with cores to spare | while other programs filled every core, at idle priority |
| --- | --- | --- |
| three feeds return | 11.3 s | 24.4 s |
| the same after a restart of every node | 11.4 s | 26.1 s |
| all 1,260 peers return after a partition | 15.3 s | 43.9 s |

In the 43.9 s credit did not collapse: trips took 100 to 540 ms, and the nodes were short of processors. That case sends the clients 68 GB, since each prefix
is decided 2.4 times as the tables come in.

At 5a9fe9b both whole workloads ran once each on 24 quiet cores, and the outside checker passed them. The three feeds returned in 10.1 s after a night of restarts, and
all 1,260 peers in 14.7 s after a partition. That is under the 20 s that we aim for.

At c85a542 each ran five times on 24 cores, while tests and builds ran on the machine's other eight. The checker passed all ten runs.

| seconds | the five runs |
| --- | --- |
| three feeds return after a night of restarts | 13.0, 12.5, 13.2, 13.9, 13.0 |
| 394 peers return after seven nodes were cut off | 10.6, 11.2, 12.0, 11.2, 11.3 |
| all 1,260 return after a partition | 10.1, 13.5, 10.6, 9.2, 11.5 |

It also counts advertisements that repeat what a client holds, without holding them against us. There were 24,000 to 56,000 in each night, and about a million in each run with partitions,
of several billion. At 5a9fe9b there were 9,208 and 29,527. In the one run with partitions that we looked into, 98% came while full feeds and clients returned together,
where [changes that undo each other are merged](../../doubts.md#advertisements-of-what-a-client-already-held). At a small size that explains every repeat, and more merging the rise.

**Cost.** Where trips are long anyway, other peers' changes wait behind a flood for up to 200 ms more than the trip, where they waited for next to nothing.
A flood loses about three trips every 3 s. The feed has one more message.

**Wrong guesses.**
- That some node answers late after its restart or pause. All 16 answered within 54 to 65 ms on average.
- A floor of 8,192 routes under the credit only moves the cliff, and lets costly routes queue for 250 ms.
- A lull of one producer alone would take the others' queue for the trip, and each would raise the next one's. This one is from thought only.
- Timing a marker of the lull's own gave 5 to 37 ms, as it often had no routes before it and waited for no pass.
- Taking six round trips off before multiplying made the figure jump between 34 and 224 ms: on one site a link's round trip is mostly busy threads.

**A second reader** ran floods on one node, and on six with 25 ms each way between zones, where a zone was killed in a flood. No session ended. Credit still
collapsed between far sites, which [bug 80](../containment/bug-80-credit.md) mends. From reading only: a peer can stretch a lull of its own node to four markers and no
further, a lull ends with its caller's tenure, and input that a lull leaves unacknowledged waits for 0.8 s at most.
