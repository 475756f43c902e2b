# One encoding for all light update groups

## The problem

With [placement](placement-by-group.md) and [milestones](slow-readers.md), [the carrier's](carrier.md) burst still had a p99 of 6 to 9 s. A study's prototype had shown 105 ms.
The scenario is the study's, but for a trickle in the cold start and a last phase. The question for 32 cores was what holds input back.

A node has 21 update groups in each of two families, and nine sharing classes. We counted each step of 2ac45ee2, with 140,000 prefixes and all else at full size:

- A pass took 50 ms, and the next began at once. Each class read the same 2,000 rows again, which had five decisions for each run of them.
- **Three quarters of those runs change nothing for a given group.** Finding that out was most of the cost, as each group searched each decision for its location's list.
- Steps to milestones were encoded for one group at a time, and took a third of export's time.
- Applying shares that thread, and so got a fifth of it. A pacing token waited 130 ms for its routes to be applied, and its whole trip took 250 ms. Pacing allowed 190, so credit fell to its least.

The prototype had a matrix, passes for all groups together, and 250 ms for the trips of any churn.

## What we do

- **The matrix** (`export/matrix.rs`) has a column for each ranking and depth, and a row for each decision. Equal selections are one cell, so comparing cells tells for which groups a route has changed. A policy sees a path once for all groups that have that policy.
- **Light groups take a step together,** whatever they edit. A group is light if its policy has up to about 25 plain terms. Costlier ones gain little from shared rows, and keep to their own class and thread.
  Further classes are served only while the step has work left, and one that does not fit is left out. So no group's step is cut for another's sake, and I10's bound stands.
- **The sorter** still finds the groups of one class that can share bytes, now from the cells.
- **A step between milestones is encoded for every light group** whose readers have taken that kind of stride in the last second.
- **An encoder takes eight light groups** before the next gets any.
- **Long passes are up to 2.5 ms apart for each group,** and 200 ms at most, where 25 was the limit. Churn's pacing allows six such intervals, now also beyond its longest queue.
- **Applying gets four times the slices** of the log in a turn, if an encoder has eight groups or more. 400 KB were left over after each turn, and now none. We found that last, so the table below lacks it.

## Figures

**The burst still misses its 150 ms.** All rows have 6 nodes, 2,500 clients, 50 policies and 100,000 updates a second on 32 vCPUs, with counters compiled in.
They have 100,000 prefixes and a burst of 10 s, but the first has 140,000 and 15 s. Each is one run, of which only the prompt clients were judged.

| build | p50 | p99 | the nodes' cores | export's | stolen cores |
| --- | --- | --- | --- | --- | --- |
| no LTO, no counters: 2ac45ee2 | 2.9 s | 9.0 s | 20.1 | 8.5 | 2 |
| the matrix, with up to 18 groups on an encoder, and 25 ms | 3.1 s | 7.0 s | 18.3 | 6.0 | 3.6 |
| eight groups on an encoder, 42 ms, and pacing | 1.5 s | 3.7 s | 20.3 | 7.9 | 0.2 |
| the same, with twice the interval for the same work | 1.4 s | 2.7 s | 20.0 | | 0.4 |
| **LTO**, and indexed lists in decisions: three runs | 724, 304, 307 ms | **2,126, 560, 731 ms** | 20.6 | | 0.1 at most |
| the same with narrowed steps, in turns | 484, 477, 155 ms | 898, 971, 460 ms | 20.7 | | 0.1 at most |

Without LTO the machine is full, so only the last two rows show what a release does. 2ac45ee2 with LTO had 2.3 and 6.1 s at full size, and was not run in turns with these.
On four busy cores, with one node and 20 groups, the matrix alone took export from 1.6 cores to 1.1 with 19 groups on one encoder.

With those slices, without LTO, and one run each on a host that took 1 to 4 cores:

| | result |
| --- | --- |
| all five phases, with 100,000 prefixes and no trickle | **Passed** in 191 s, with 2.3 billion advertisements checked. The p99 was 1.7 s in `burst`, 5.4 s in `death`, 4.4 s in `return` and 2.2 s in `slower-readers`. |
| its burst with `--policies 300` | The tables ended right, but the p99 was **21 s**, and a healthy node was taken out. The cause of that was not found, and the old program was not run. [Bug 2500](bugs/export/bug-2500-many-groups-make-a-long-turn.md) may be it. |
| the burst without those slices, and with them | 11.8 s with 7 cores stolen, and 5.1 s with 3. That pair shows nothing. |

### The cold start at full size

No run was judged, so `prompt_clients_s` is not known, and the scenario's limit of 600 s is an estimate. These are from lines of progress.

| | input taken | export began | |
| --- | --- | --- | --- |
| 2ac45ee2, no LTO, calm | half after 250 s | | [bug 2200](bugs/flow/bug-2200-one-unlucky-sample-paces-a-cold-start.md) |
| no LTO, the limit lifted | by 13 s | 17 s | The traced node's prompt clients were done after about 32 s. |
| with that bug's fix, LTO, calm: two runs | by 9 s | by 12 s | 35 GB had been sent after 22.5 s, and 41 after 24.3. |
| with the fix, no LTO, 2 to 4 cores stolen | **129 MB left after 70 s** | | Input was let in only after 15 s, too late for the hold, and then paced again. |

Export then sends about 2.5 GB/s, of which slow readers take 1. Serving prompt clients first would save them some 5 s on this machine.

## What failed

- **[Narrowed steps](../experiments/narrowed-steps.patch).** A path's source needs a fallback and an exception, although it is nearly always served elsewhere. The patch lets a step of churn ignore such sources, and keeps it from peers that come later.
  We expected a quarter of export's time. A run of rows took about 5% less, and neither the processor time nor the p99 left its range. That does not pay for a new way to send a wrong route.
- **One encoder for all groups** takes the least processor time, but its pass lasted 35 ms and blocked applying as before.
- We guessed that the matrix would make a pass ten times as cheap. A pass for 21 groups fell from 75 ms of processor time to about 40, while it came to carry half as many bytes again. The profile is flat.

## The roofline, and what is left

A node writes some 250,000 distinct UPDATEs a second, which at the study's 36 to 188 ns would take 0.05 cores. It takes 1.5, at 10 µs for each run of rows on each of four encoders.

**The latency is now the pipeline's.** A token waits 10 ms to be decided, 50 to 100 ms to be applied, and 50 ms for export, and its trip ends with the slowest of six nodes, after 270 to 300 ms.
The Loc-RIB cannot be written during a step of export, and those fill 85% of its thread. The further slices should shorten the second wait, but have not been timed with LTO.
In this order, we would try:

1. Apply beside export, and allow churn a longer trip than the 290 ms that it now just uses up.
2. Encode the steps to milestones without holding the table, as they read only the past. They are a third of export's time.
3. Build the matrix once for all encoders, and keep a pass's cells for the next, whose old values they are.
4. Skip the rows that only confirm a decision, which we guess to be nearly half.

[The next entry](carrier-burst.md) found other causes, and needed none of the first three.
