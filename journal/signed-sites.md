# Signed sessions in three sites

## The problem

After [the declared rate](declared-rate.md), `kestrel-sites --signed --nodes 6` still missed all its targets: a burst's p99 of 418 to 660 ms against 250, a trickle's of 100 against 90, a load of 8.0 s against 6, and a join of 14.5 s against 14.

[A trace](../experiments/signed-sites-trace.patch) timed each stage, and switched one change at a time between the phases of a run. It went to a borrowed machine of 32 vCPUs three times, with these questions:

1. What do late output and a load wait for, once a group has more than one sender?
2. What do the spacing of rounds and passes, and cheaper ACKs, each gain?
3. Do fuller offers shorten the load, and does a busy thread gain from a longer interval?

Those are single phases of 2 to 5 s, built without LTO and with the trace running. The host took from 0.2 to 15 vCPUs, so *stolen* is given where it matters. Latencies are p99.

## Any sender takes the next job

A group of sessions had one sender thread. It was three quarters busy in a burst, while a third of the cores idled. Now a node has two for each group, in one pool (`packets/pool.rs`).
A group's peers are hashed into eight *strands*, each of which keeps its order and runs on one thread at a time.

| one run, with under one vCPU stolen | burst, ms | `kestrel-stalls`, ms |
| --- | --- | --- |
| one strand for a group, as before | 401 | 256 |
| eight | 191 | 266 |

Stalls gain nothing, as a stalled worker holds up more than a stalled sender.

### Placement and the pool together

2ac45ee2 took three turns with the pool and [shards in the leader's site](shards-near-the-leader.md), on 32 calm vCPUs, with phases of 4 s and seed 2280.

| | before | after |
| --- | --- | --- |
| load, s | 7.7, 7.1, 7.3 | 7.4, 6.9, 7.0 |
| join, s | 15.4, 15.0, 14.8 | 11.6, 12.0, 12.3 |
| trickle, ms | 102, 101, 102 | 91, 91, 91 |
| burst, ms | 240, 244, 271 | 155, 156, 158 |
| around the death of the leader's site, ms | 535, 495, 500 | 398, 493, 380 |

The join's roofline is now the machine: nodes and peers keep 26 of its cores busy, and the senders' 13 are [mostly the peers' kernel](signing.md#roofline).

## Sparse changes do not wait for the pace

Rounds were 3.3 ms apart between sites, and passes 3.5 ms. At 200 changes a second, two often meet, and that set the p99. Either may now run 10 ms ahead of its pace, which leaves a burst's rate as it is.

| trickle, ms | neither | passes | rounds | both |
| --- | --- | --- | --- | --- |
| | 90.5 | 90.1 | 89.5 | 88.4, 88.1 |

Four round trips are 80 ms. The rest is eight crossings of the lab's relay, some twenty wake-ups, and a frame for each of 200 clients.

## A load waited for its offers

A load has three parts. Input is gathered for 2.5 s. The round is decided in 2 s, in which the thread that applies and exports is mostly busy. And the last clients then needed 1.5 to 2 s more, with no thread busy.

A session has one offer in its journal at a time, and an offer ended with export's step: at 150 KB on average. So behind a round trip of 20 ms a session got 6 MB/s.
Between sites an offer that a step has cut short is now a *draft*, which the next steps fill for up to a round trip, and it may have 2 MiB within its share of the budget. Offers then had 600 KB.

| load with 20 clients, in turns | s |
| --- | --- |
| as before | 7.35, 6.30 |
| drafts and larger offers | 5.77, 5.54 |

**Wrong guesses.** Larger offers alone gained nothing (7.39 and 6.55 s, against 6.66), as few offers had reached the old size. Nor did 2 MB of credit for every link, eight proposals in flight,
or four times the credit for tables and rounds: 6.5 to 7.1 s with under one vCPU stolen. So rounds and barriers do not wait for the distance.
A second offer in the journal would also have done, but a slow reader would then pass for a fast one.

## Churn's credit allows for a stretched interval

In one room the signed burst has a cliff: a trip of over 50 ms cuts the busiest peers' credit below their rate. Passes that are further apart for their sending lengthen the trip without any queue,
so that stretch now counts as costly encoding already did. This is `kestrel --signed` with 300,000 prefixes and under one vCPU stolen.

| ms | `burst` | `burst-wide` |
| --- | --- | --- |
| before | 85 | 148 |
| **the stretch counts** | 71 | 73 |
| twice the first credit as a floor | | 92 |
| four times, and passes 15 ms apart | | 95 |

**The price** is that heavy churn may queue for six times the stretch longer, which is about 40 ms there.

**The cliff has only moved.** With the full table, on a machine that ran the unsigned burst at twice its usual p99, the same bursts had 1,405 to 1,965 ms, and 2,664 without this change.
Nine vCPUs idled while sixteen threads stood in run queues. The slowest node's export took 200 ms, and every peer's credit waited for it.

## The interval follows a busy thread

Only the senders' time stretched the interval. Two thirds of the time of a group's own thread now count too, so passes are further apart once that thread is over 60% busy.
These are unsigned bursts over 200,000 prefixes on that slow machine, in turns.

| ms; vCPUs stolen | before | after |
| --- | --- | --- |
| 16 nodes | 84; 2.2, 119; 3.4, 73; 1.7, 75; 1.7 | 69; 2.6, 98; 4.1, 64; 1.7, 59; 1.0 |
| 5 nodes | 42; 3.4, 33; 3.3, 41; 5.2, 31; 1.9 | 100; 6.7, 69; 6.3, 30; 3.5, 27; 2.9 |

It saves 2 to 3% of the processor time. **The unsigned targets stay out of reach,** and no calm run timed this change.

## What gained nothing

- **Bare ACKs that skip the slot** ([the patch](../experiments/bare-acks-skip-the-slot.patch), now only where the ACK leaves no work). Session threads took 9.3 cores with it and 9.3 to 9.4 without on five nodes, and 13.1 to 13.4 either way on sixteen.
  A thread spends what it saves on more and smaller steps.
- **Gathering ACKs for 4 ms** saved the forwarders 0.1 to 0.2 cores, and the workers nothing.
- **Under stalls,** the burst had 266 ms unchanged, 250 with twice the credit, and 256 with streams that never end for a full link. With one node stalling it had 156 either way, and 142 to 146 on the other nodes.
  Their passes probably wait for that node as a standby (I2).

**First bursts** were not slower than later ones by more than the stolen time explains, so no cause was found.

## Not timed

All these changes together were not run at full size in turns with the old program, nor on separate machines.
