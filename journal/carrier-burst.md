# A carrier's burst without a backlog

## The problem

With [the factored encoder](factored-encoder.md), `carrier`'s burst had a p99 of 2.3 s on a calm machine, and of 17 s with ten cores stolen. The must is 150 ms, and a study's prototype had 105.
The question for 32 cores was which stage holds changes for seconds while no thread is full. [A patch](../experiments/carrier-burst-trace.patch) has the counters and switches.

## What the trace showed

1. **The seconds were input that waited at its peer.** One upstream sends a third of the churn, which is about pacing's least rate. Once a pacing token's trip passed what pacing allowed, that peer fell behind for good.
   The allowance follows the work of passes, so holding input back also lowered the allowance. The prototype gave all churn 250 ms.
2. **A trip was about ten turns of the exporting thread,** and a turn took 26 to 87 ms. Shards heard that a proposal was back only after the export step that followed its applying.
3. **Most of a pass was spent on fallbacks that no peer was due.** The matrix compared all levels of a row in all columns, and a mere confirmation counted as a change. Each group's encoder then chased the same pointers again,
   and a filter's policy saw a path up to four times.
4. **Slow readers were served inside passes,** once they had waited 250 ms, and a pass leaves only when its step ends.
5. **Heavy churn waits for slow readers that look prompt.** A reader that we serve late has an open window, so its backlog counted as ours, and every token waited a second for it.
6. **With a whole table, barriers take 30 to 45 ms.** Hot routes then seldom meet a quiet one. That is [the wait between sites](far-bursts.md#the-three-waits) again: ACK pauses, and delays of about a second.

## What we do

- **Cells are found when asked for** (`export/matrix.rs`). A fallback is read only for the groups in which some peer may be sent no path of the newest decision. Each policy sees a path once in a step, and filters share its parsing.
- **The paths that differ are listed for all groups at once** (`matrix/changes.rs`), while the route is in the cache. An encoder only compares those, and the sorter compares lists in place of running policies.
  A step whose comparing would outrun its work drops half of its classes early.
- **A pass for many groups is spread** over the threads that other encoders leave, by position.
- **Applying ends the turn** if other threads wait for it and export's steps are long.
- **A step has either passes or slow readers' strides,** and begins no further stride after an ordinary step's bulk work. If passes are always due, the two take turns.
- **A peer that drops out of a stream while its window is shut has caused its backlog,** until it catches up or has read promptly for 20 s. Neither passes nor pacing wait for it, as long as its group has a stream.
- **While passes are costly, churn's trip may take 400 ms longer** at least, unless it has waited a second for backlogs.
- **In heavy churn, long barriers stretch patience as distance does,** by one for each 8 ms. Decisions of up to 1 KiB get the further fallbacks, as 50 locations take a quarter of that.

## Figures

All have 6 nodes, 2,500 clients, 50 policies and 100,000 updates a second on 32 vCPUs, and each is one run. Bursts last 8 s, but for the first and those of the whole table, which last 15. Times are in ms, and a trip is the mean for heavy churn.
Runs after the third were timed but not judged. A burst that follows a small cold start still counts as its first load, so its tokens may have waited for no backlog. With the whole table, slow clients took their first tables quickly.

| prefixes | build | p50 | p99 | trip | a step with passes | cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | before, LTO | 8,028 | 17,072 | | | about 10 |
| 60,000 | before, no LTO | 5,677 | 7,270 | 431 | 26, for half the input | 6.8 |
| | cells on demand, one encoder, and churn hardly paced | 326 | 1,281 | 866 | 88 | 2.0 |
| | lists, a third of the bulk work, and 200 ms more for churn | 142 | 297 | 278 | 48 | 0.8 |
| | the same with three encoders; with two, and passes 20 ms apart | 138; 131 | 682; 660 | 243; 263 | 36 | 1.7; 0.8 |
| 140,000 | LTO, and strides apart from passes: three settings | 107-1,564 | 4,395-8,815 | 489-851 | 13-17 | 0.1-2.0 |
| 100,000 | and applying ends the turn, with no token waiting for backlogs; one encoder | 68 | 152 | 95 | 21 | 4.0 |
| | and spread, with three times the strides | 65 | 125 | 95 | 17 | 0.3 |
| | spread, with three encoders and passes 39 ms apart | **61** | **109** | 85 | 15 | 0.3 |
| 1,400,000 | and drop-outs at fault, with tokens that wait for backlogs again | 103 | 594 | 120-171 | 19-24 | 1-3 |
| | and patience by the barriers' length | 132 | 474 | | | 2-8 |

**With the whole table the burst still misses 150 ms.** `carrier` itself ran once, with LTO and before the guards and the rule for bug 1901 below. It kept every promise, with 6.9 billion advertisements checked and 3,168 MiB a node.

| phase | p50 | p99 | cores stolen | before, on a calm machine |
| --- | --- | --- | --- | --- |
| `cold-start`, prompt clients | | 28.4 s | 2 | 21.9 s |
| `burst` | 359 | 1,382 | 3-5 | 2,345 |
| `death` | 2,775 | 10,953 | 2-5 | 5,235 |
| `return` | 131 | 762 | 4 | 7,135 |
| `slower-readers` | 90 | 372 | under 1 | |

With the guards, without LTO and with 140,000 prefixes, the burst had 86 and 339 ms.

The two columns are of different machines, so a loss in the cold start or after a death is not ruled out. Nor is the gain of longer patience beyond noise: the longest delays are still over a second.
That build passed `kestrel` (a burst of 37 ms, with a core stolen) and `services` (162 ms, with two; other builds had 87 to 222 ms there). Neither took turns with the old program.

The switches were not crossed, so most changes have no figure of their own. With one encoder, lists took a step for 19 groups and about 1,100 rows from 20 ms to 16.
A proposal returned in 23-29 ms before applying ended the turn, and in 15-19 after. With drop-outs at fault, no thread counted more than two stragglers.

**300 policies still miss their second.** With 30,000 prefixes the p99 was 5.7 s, where 100,000 had 21 s without LTO. No node was taken out. A node has 106 groups, a pass takes 98 ms on six encoders,
the links to the standbys delay most passes, and under six cores idle. Such a node sends its standbys five times the bytes, so this needs [recipes](slow-readers.md#the-options) or more machines. Bug 2500 was not worked on.

## What failed

- **Short strides alone made it worse:** the rows of 140,000 prefixes. Starved readers looked prompt, and so stopped the churn. The trip of light churn was 77 to 95 ms in the same runs.
- **The case of [bug 1901](bugs/flow/bug-1901-heavy-churn-outruns-export.md) became worse:** after the last ACK, the rest took 10 to 22 s in place of 0.6, against P3's 30.
  We blamed the longer allowance, and then the drop-outs. Both got a guard, and neither guard mended it.
  A trace showed that this churn passes for a first load, in which tokens wait for no backlog until the debt is 15 s. Only long trips had held it back. Such tokens now wait, unless shards have lately postponed routes.
  The rest then took 0.4 and 0.7 s, on an overloaded machine. That rule was not timed at full size.
  Before that rule, twice the terms left clients 54 s late there, and a session ended with 2,500. In the first, input came at about the rate that any churn keeps, which was above export's.
- **One encoder for all groups** takes a twentieth less processor time, but its first tables took 4.6 to 6.7 s against 3.1.
- We guessed that fallbacks were long chains. A row has only two to four levels on average.
- We guessed that applying would have to run beside export. With turns of 15 ms it need not.
- The first form let slow readers yield to every pass. A peer that is nearly level is sent its changes only beside a pass, so one that had stalled once would not have returned to its stream. We found that by reading.

## What is left

A change now waits about 15 ms to come back from the log, half an interval of 30 to 40 ms, 15 to 20 ms for its pass, and the rest in sessions' threads. The nodes take 20 cores against the study's floor of 6,
and a pass still takes 6 µs for each row on each of three encoders. In this order, we would try:

1. Let a lagging member leave its stream at a milestone. Strides that only join milestones take more time than all the shared ones.
2. Find why a barrier takes twice as long with a whole table.
3. [Narrowed steps](factored-encoder.md#what-failed), which should pay now. A route whose only path is a client's still has all its levels read, so a network without eBGP sources gains less than this one.
