# Ranges, pacing and joiners in a crowd of clients that are behind

Two loads stopped the main job at 4833e38c. Both come from a black-box load generator, on 5 nodes and 32 vCPUs.

- **Many talkers** ([bug 1780](bugs/export/bug-1780-many-talkers-never-converge.md)): 4,800 clients connect at once. Each originates 60 prefixes, and two also send 300,000. They never got their table.
- **A rejoin in a crowd** ([bug 1781](bugs/export/bug-1781-rejoin-in-a-crowd.md)): 1,680 of 2,650 clients read slowly, 250 join, and a node restarts under 12,000 updates a second. It was still `joining` after 40 s, and prompt clients' p99 was 11 to 15 s.

## The causes

**Ranges were bounded for each peer, but not for a node.** A peer that is behind could have 512 in each table, and each change that overtook its backlog added two. Since the fix of bug 902, the last 2,048 changes overtake.
Every copy of a session read all its ranges four times a second. In a trace of a smaller load, a node went from 5,900 pins to 146,000, and reporting and comparing them took 40% of the profile. Slower export then kept more sessions behind.

**Pacing waited for other clients' backlogs.** Since the fix of bug 149, every marker waited up to 1 s for clients that read promptly and are behind. While export is slow, slow readers look prompt, so each peer's churn got 4,000 prefixes a second.
The quarter of sessions that may be behind was also reckoned without those in their first table. So the few early clients of a mass connect held the two feeds to about 1,000 routes a second, and the table kept changing for 55 s.
Clients then share few steps: a node encoded 148,000 of them, against 32,000 when input ended after 12 s.

**The joiner waited for three things in turn.**

1. The Loc-RIB took 9 to 10 s. Its credit took the turns of the donors' threads for a queue on the link, and asked for pieces of 31 KB.
2. The first question about old values waited 2 to 3 s for the slots' floors.
3. Old values took 11 s or more. Each lot of 16 copies costs a walk of the table at both ends: 186 MB came for 33 MB of old values. A question was also dropped while a large report lay in export's queue.

## What was built

| change | where |
| --- | --- |
| A node's 49,152 ranges are shared by the tables that are behind, with 8 to 512 each. An owner leaves room for the other sessions of the fullest node that copies its own. | `exporting/range_share.rs` |
| Near that limit, the youngest neighbouring ranges of a backlog are sent early, and so join. | `export/coalescing.rs` |
| Reports share each slot's sorted pins, and export keeps counts that only differences change. | `exporting/pin_counts.rs` |
| A step retries wants that found no encoding left only until they have 4,096 ranges together. | `exporting/subscribers.rs` |
| A marker is answered for churn and for bulk work. Only bulk work waits for backlogs. Heavy churn counts as bulk work. A backlog that began with slow reading never counts. | `slot/pacing.rs` |
| A copy's messages say how long they waited inside nodes, and none is dropped. | `copy_message.rs` |
| A joiner gets 64 copies at a time, from all owners alike. It asks before the floor has passed, and asks each owner from another position. | `placement.rs`, `exporting/transfer.rs` |

The bound on a backlog's own ranges is soft. Joining them sends changes early, so it may take only half as much as a step of the backlog, and 512 changes. Under heavier churn a peer has more ranges than its share.

## Full size

Each row is **one run**, of a build with counters. The runs were not made in turns, and the last column shows how long the host kept the 32 vCPUs waiting.

| many talkers | until all clients are right, s | the load generator's processor time, s | waited, s |
| --- | --- | --- | --- |
| 0.2.0 (4c51f9c5) | 38.5 | 660 | 80 |
| shared ranges, coalescing, counts, and churn apart | 56.2 | 737 | 2 |
| that with offers of at least 1 MB | 53.2 | 714 | 96 |
| that with no wait for any backlog | 41.5 | 702 | 109 |
| that with both, and 8 ranges for each | 40.9 | 692 | 89 |

The load is 180 GB in 1,700 million UPDATEs. The generator alone needs 21 s of all 32 vCPUs to check those, so the goal of 25 s is out of reach on one machine.

| a rejoin in a crowd | settled after the restart, s | prompt clients' p99, ms | the Loc-RIB had come after, s | old values, MB | joining clients were right after, s | waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| shared ranges, counts, and churn apart | 28.2 | 159 | 10 | 208 | 23.5 | 81 |
| and coalescing | 25.8 | 139 | 9 | 187 | 28.8 | 15 |
| that with 64 copies at a time, and old values in pieces of 256 KB | 19.2 | 155 | 4 | 155 | 31.9 | 5 |
| 16 copies, delays in messages, early questions from different positions | 26.1 | 118 | 3 | 258 | 39.0 | 315 |

What was built joins the last two rows of the rejoin, and lets coalescing take 512 changes instead of 4,096, as the joining clients seemed to pay for it.
A tester timed that, with counters, and with the two loads in turns. In these runs **a flood still passed while prompt clients' first tables outnumbered backlogs**, which the next section undoes.

| run | talkers right after, s | waited, s | rejoin settled after, s | prompt clients' p99, ms | joining clients were right after, s | waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 53.9, and its next phase met the run's limit of 75 s | 495 | not after 10 s, when the run's limit of 150 s ended it | | | 1,197 |
| 2 | 46.3 | 137 | 14.4 | 128 | 20.0 | 184 |
| 3 | 31.2 | 0.2 | 13.9 | 140 | 21.5 | 1.2 |

## P3 against the talkers' time

The first fix let a flood pass while first tables outnumbered backlogs, and let all churn pass. Both broke P3 where 4833e38c kept it ([1900](bugs/flow/bug-1900-flood-passes-beside-first-tables.md), [1901](bugs/flow/bug-1901-heavy-churn-outruns-export.md)).
These are single runs of `flood_outruns_export.py`, several at a time on five cores. Each cell has the seconds until the flood was acknowledged, and from then until clients had it.

| | 4833e38c | the first fix | now |
| --- | --- | --- | --- |
| `STALLED=30 TERMS=1000` | 110, 8 | 9, **63** | 120, 14 |
| `CHURN=1 TERMS=1000` | 70, 0.1 | 8, **over 150** | 115, 0.2 |
| `JOINING=40 TERMS=150` | 69, 4 | 9, 25 | 74, 12 |
| `JOINING=40 TERMS=220` | 148, 17 | 36, **36** | 70, 1.5 |

With an older table of only 100,000 routes, the joining clients did not make the flood pass. With `TERMS=400` none of the three had ended after 370 s.

The talkers are the same situation as `JOINING`: their input ends after 10 to 20 s, and export needs 20 to 30 s more. No count of sessions tells the two apart, so the exception was removed. [`flood-passes-first-tables.patch`](../experiments/flood-passes-first-tables.patch) keeps it.
**What is left misses the 40 s that were asked for.** At 40db9618 the talkers took 46.5, 53.3 and 57.8 s, with 1, 141 and 666 s stolen by the host, and lost no session.
The rejoin ran once, in the last of those sittings. It settled in 20.3 s, against the 20 that were asked for, with a p99 of 170 ms.
The waste is that a flood which waits gets 2,000 prefixes a second, while export could take about 17,000. Pacing at export's own rate, with up to 20 s of backlog, should give both. It has not been built.

## The study's options

These had 3 nodes on 6 shared cores: 2,400 talkers, and 1,300 clients of which 826 read slowly. [`ranges-trace.patch`](../experiments/ranges-trace.patch) has the switches.

| | talkers, s | settled, s | prompt clients' p99, s |
| --- | --- | --- | --- |
| 0.2.0 | 66 | never | 0.37 |
| 4833e38c | never | never | 24.9, 10.7, 12.8 |
| 16,384 ranges shared by the sessions behind | 70, 65, 53 | 15.5, 10.6, 9.7 | 0.51, 0.14, 0.15 |
| no trickle overtakes | 95% at 100 | | |
| only peers that read slowly are overtaken | never | | |
| pacing ignores backlogs | | 20.5, 28.7 | 0.94, 3.4 |
| cheaper reports and retries | | 25.9 | 1.9 |
| those and the shared ranges | | 11.5 | 0.20 |

At full size the shared ranges alone cured the talkers, but the rejoin still took 40 s, with a p99 of 6.8 s.
That smaller rejoin also ran twice with most of the changes above and 16 copies at a time, on five starved cores: it settled after 27 and 33 s, with a p99 of 3.1 and 7.7 s. Markers took 200 to 400 ms there without waiting for any backlog. The study's patch was not run beside it.

## Costs, and what is left

- **In a crowd, few changes overtake a backlog.** With 400 dual-stack sessions behind on a node, about 10 can be ahead of each table, so bugs 902 and 1300 return there. A second index in each view, for "and all single changes up to here", would cost no range.
  [A list of positions](running-ahead.md) has since done that, except in families with route targets.
- **Up to 4,000 changes a second from each peer are not slowed for clients that export cannot keep up with.** Their backlog is at most one table.
- While a slot has a joiner its sessions are in no stream, and that is now true of more slots at once.
- The rejoin's first phase, in which 60 eBGP peers send 4M paths to 2,400 clients, took 16 to 72 s. It was not traced.
- Coalescing uses the encoder for steps that no other peer shares. When the encoder is full, that delays first tables.

## Wrong guesses

- That small offers held the talkers back. With at least 1 MB for each, the load took 53 s against 56: offers were short because a step's encoding was used up.
- That asking each owner from another position would save most of the old values' bytes. With 16 copies from four owners it fetched 258 MB against 186, so the number of lots matters more. It was not timed alone.
