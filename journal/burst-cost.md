# Where a burst's processor time goes

This is of a design that was measured at e0e26f4 and then [shelved](shelved-work.md). Its code is in `experiments/day-two-and-speed.patch`.

On one machine, 16 nodes took 18 cores for Kestrel's burst, and the aim is 10. Each node's one worker was busy for four fifths of the time, so an UPDATE
queued at every hop. The cost was therefore also the p99.

Figures are from a 32-vCPU Intel virtual machine that ran all nodes and peers, and often other work. Builds had no LTO, the table had 200,000 prefixes,
and each figure is one run. Equal runs differ by a third in p99. Counts are firm, and processor times nearly so.

## What was changed

| step | before | after |
| --- | --- | --- |
| **One pull for all sessions with the same cursor.** A chunk says which peers it singles out, and all others take the first one's result. | about 350,000 sessions served a second, each by its own pulls | 16,600 of them pull |
| **One value for that output.** It goes to a slot's standbys once, and they decode its cursor only if they look at it. | 10.5 MB of orders a second, on 4 nodes | 5.2 MB |
| Both together, with old and new side by side on 4 nodes with 150 sessions each | workers 2.8 cores; p50 23 ms | 2.6; 21 ms |
| **No walk over all sessions in each step** while a marker waits for export | 1.8% of the time | 0.5% or less |
| **Bare ACKs have a queue of their own at a door.** They wake nobody while they keep coming, and data no longer waits for the forwarder's rest. | 36,000 wake-ups a second; 1.75 cores | 15,000; 1.3, but with a quarter fewer ACKs |
| **A standby acknowledges before its turn's work**, not after it | | not measured alone |

Our first version of the shared pull left out sessions with deferred withdrawals, as a rare case. They were over half of all pulls, so a session now takes over its
predecessor's notes too. In a model, every peer that is allowed to follow a pull also pulls for itself, and must get the same bytes.

With the log's rounds spaced as well, which took most of the rest, the burst needs 14 to 15 cores. With the whole table one run gave a p50 of 12 ms and a
p99 of 24, on 14.3 cores. With the small one, four nodes and one node each had a p99 of 21 ms.

## What did not help

- **Letting bundles of ACKs wake no worker either** (the patch). Turns fell from 47,000 to 41,500 a second. Processor time (14.9 cores) and p99 (26 to 29 ms) stayed.
- **Keeping ACKs for four of the forwarder's rounds, in one queue with data.** Bundles were a little fuller than now, but the wake-ups are what costs.
- **Huge pages,** once more, and a higher priority for workers.

## What is left

No function has more than 2.4% of the time. In percent of 14.2 cores:

| links between workers: 72,000 writes a second, their reads, and sleeping | frames to peers | control and forwarder threads | sessions, journals and ACKs | encoding and applying, on each node | parsing and deciding |
| --- | --- | --- | --- | --- | --- |
| 19 | 15 | 17 | 23 | 12 | 10 |

Two thirds of a frame's cost is the lab's bridge and the peer's own TCP, which run on the sender's thread. Every wake-up costs about 25 µs here, and there are 60,000 a second.

The cost also follows the room that there is. A worker that has less to do takes more turns with smaller batches, so halving the passes saved far less than their share.
Only waiting on purpose would stop that, and it is paid for in p99.

**The scheduler has a third of the p99.** This kernel keeps threads on as few vCPUs as it can. Workers together waited for two cores' worth of time while eight vCPUs idled.
In the middle of a run we gave each worker a vCPU that no other thread of the lab could use, as it would have on a machine of its own. With the same processor time,
p50 and p99 fell from 15 and 30 ms to 11 and 19, and in a second run from 16 and 33 to 12 and 23. The lab does not do this, because no earlier figure was taken that way.

## The ceiling

Offered 640,000 updates a second, spread over 500,000 prefixes, 16 nodes carried 245,000. The rest waited unacknowledged, and every promise held. Workers were busy for four fifths
of the time, and still took 25,000 turns and made 81,000 writes a second. [Pacing](urgent-before-bulk.md) keeps a trip through the cluster near 50 ms, so batches do not grow with the overload as they used to:
30cd978 carried 360,000 of them, over the whole table. In a profile at 320,000 a second, parsing, deciding, applying and encoding had 28% of the time,
and more than half of that is done again on each node. So 640,000 needs passes that are encoded once for the cluster, and larger batches on the links under overload.

## An idle node

With its share of 1,260 sessions a node takes about 5% of a core, and the leader 7.5%, of which 4.7 are its control thread's. The sessions' tick, which still visits every session
20 times a second, and the step that follows it are about a quarter of an idle node's time, and 1 to 2% of a burst's.
