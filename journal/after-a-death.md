# What a death adds to a burst

## The problem

In `carrier` the p99 was 5.2 s in `death` and 7.1 s in `return`, beside 2.3 s in the plain burst. [The last attempt](streams-beside-copies.md) had left five suspects.
The question for 32 cores was which of them matter at a rate that the cluster keeps up with.

All runs here have 6 nodes, 2,500 clients and 50 policies on 32 vCPUs, without LTO, and with [a trace](../experiments/death-trace.patch) unless they say otherwise. They have 500,000 prefixes in 7M paths,
40,000 updates a second for 13 s, and a follower killed after 4 s. The variants took turns on one cluster. They were timed but not judged, and only prompt clients without ADD-PATH count. The host took up to 25 processor seconds of each.

## What the trace showed

**With all planned moves switched off, a death added nothing after its first second.** Five nodes carried the burst, although two of them had 31 update groups instead of 22. So the cost was in renewing the copies.

1. **Maps.** A frame waits until its reader has the map under which it was written, and a node takes in a map only between two turns of export, which last 30 to 100 ms. So each map stalls the links into the later nodes.
   A renewal made 40 to 70 maps a second. Withdraw barriers fell from 300-450 a second to 50-130. A busy prefix then never meets a quiet one, reaches its 16 fallbacks, and waits for an ACK pause. Those lasted up to 0.7 s.
2. **The review.** With rankings, a new owner queued every route of its shards at once: 15,000 here, behind which changes waited 240 to 430 ms. A full table has three times as many.
3. **Copies** ran at 50 MB/s, and added about 1.5 cores to the sessions' threads.
4. **Slow readers** that moved were encoded alone, which added a tenth to export's counted work for one second.

## What we do

- **While decisions flow, the leader spaces its moves and promotions** by 20 times what the longest advertisement interval has beyond 8 ms, and 500 ms at most. More then share one map.
  An idle cluster waits for nothing, and nor do a takeover or a drain's moves. The runs below had 15 whole intervals, which is about the same for them. But `kestrel-rolling` then passed with only 4 s to spare, so short turns are exempt.
- **A takeover's review queues 128 routes in each slice.** What the dead owner had lost is among the recent changes, which still go first.
- **Copies and background reads pause while routes are late** (`flow/copying.rs`). A node knows how long each pacing token has spent on it. What exceeds 30 ms and the round trips is the pause for each 128 KiB, up to 100 ms.
  The pauses halve every 15 s, so a thread's gigabyte loses under 90 s. A sole copy never pauses, and neither does any during a flood.
- **The journal says that a reader follows milestones,** by the verdict that it already had for steady readers.

## Figures

Each figure is one death. The review and the slow readers were timed only together, and all rows but the first have both.

| | p99, ms | around the death |
| --- | --- | --- |
| a burst with no death, before | 165 | |
| before | **749** | 283 |
| no moves at all, which is the limit | 120 | 214 |
| pauses | 471 | 193 |
| pauses twice as long, and no evening out | 274 | 174 |
| maps 15 intervals apart; 30, with 32 hand-overs in each | 272; 172 | 217; 232 |
| **both** | **147** | 140 |
| pauses three times as long, with 32 hand-overs | 170 | 184 |
| both, 30 intervals, and no evening out | 179 | 202 |

The longest wait in a shard's queue at the death fell from 239-427 ms to 75-124. The last copy, evening out included, ended 6 to 9 s after the death, against 7 before.

With the cheaper export of the same day, no trace, and 80,000 updates a second, the machine was full before the death. The p99 was 1,154 ms with neither of the two, 731 and 881 with spaced maps, and 565 with both.
The host took 27, 22, 47 and 5 s of those. **So the pauses' own gain is not proven:** every pair favours them, but by no more than runs differ.

**At full size `death` still misses its 500 ms.** `carrier --until death --seed 704` passed at f87c4855, without LTO and with 150 s stolen in 6 minutes.
The p99 was 1,068 ms in the burst, **1,348 ms in `death`** and 965 ms around the fault. So the death added little, and the burst is what misses. All was settled 19 s after the kill, and `return` was not run.
An earlier build without these changes had 1,382, 10,953 and 4,424 ms with that seed. Each is one run, and they differ in their builds and stolen time.

## The options that lost

| option | why |
| --- | --- |
| Take in maps on another thread than export's | It would remove the cause, but every stage has its views from that thread, in order with the decisions. On paper. |
| A fixed cap on copies under any churn | A rolling restart of the reference load would take 14 s for each slot with a full table, with cores to spare. On paper. |
| No evening out during a burst; more hand-overs in one map | Neither showed a gain once maps were spaced. |
| No ACK pauses, as a test | Barriers were as slow, and the input's rate the same. |

## Wrong guesses

- That copies cost chiefly processor time. Half their rate left over half of the delay. The earlier trace had counted the maps, but only their 0.3 s of processor time.
- That floods were stopped for joiners' old values. That rule never applied.
- That a returning node takes its table too fast. It needed 10 s for 500,000 prefixes under churn, and delayed nobody meanwhile. With a full table that outlasts the scenario's burst, so `return` mostly times five nodes.

## `kestrel-midtable` still misses its 3 s

One cluster at full size, without LTO, and one transfer each. It took 10.3 s in peace, with 9 s stolen.

| with the primary upstream's owner killed | s | stolen, s |
| --- | --- | --- |
| before | 23.0 | 128 |
| all four changes, with pauses also in floods | 25.5 | 92 |
| the same without evening out | 20.0 | 23 |
| no moves at all | 20.2 | 68 |

**So copies are not its cause.** The pauses stretched the longest copy from 6 s to 12, which is why floods now have none. That rule was not timed.
After the death, input fell from 10-17 MB/s to 0.3-5 on a cluster with idle cores. Bulk tokens waited up to their whole second for the backlogs of the heirs' clients, and the last feed came in at about the least rate.
We would next let the tokens pass a node that has inherited half as many clients again, and keep a round open for a flood that has moved.
