# The figures of 0.3

[The tables](../docs/performance.md) have every run of 49e7b8d3. **Most rows are single runs, and not the three that `make bench` takes.** Four scenarios were not run: `kestrel-kill --nodes 5`, `kestrel-slow`, `carrier --policies 300`, and any on separate machines.

Two machines of 32 vCPUs shared the work. The one with seeds 82001 and 82002 lost up to 8 cores to its host, so its rows with † say that the promises held, and little of speed.
The other ran `make scale`, which is seed 1, and the turns with earlier versions. Those versions were built beforehand, and stripped.

After 49e7b8d3 came the second forms of the fixes of bugs [2741](bugs/sessions/bug-2741-reset-just-after-a-move.md) and [2682](bugs/memory/bug-2682-uncounted-memory-outgrows-the-slack.md), and the fix of [2860](bugs/export/bug-2860-short-steps-pack-badly.md).

## The misses

| what | how far | why, and what was tried |
| --- | --- | --- |
| The reference load's bulk phases | 1.6 to 2.1 times their targets. The first version is faster in all three. Withdrawals and announcements take about an eighth less than in 4833e38c, and the load a little more. | The busiest worker is full. [Larger steps](larger-rounds.md) cost bystanders. |
| Its bursts | Level with 4833e38c | [burst-latency](burst-latency.md) |
| `carrier`'s burst | Twice its target, where it was 15 times | Barriers are long with a whole table: [carrier-burst](carrier-burst.md) |
| Its death | Within 5% of its target, where it was ten times | [after-a-death](after-a-death.md) |
| `services`' burst and mass withdrawal | 1.4 and 2.4 times | Not traced: [vpn-memory](vpn-memory.md) |
| `services-large` | 173 and 997 sessions' hold timers expired in `connect`, with 8 cores stolen. 4833e38c also lost sessions there, with 12 stolen. | Not traced, and not run on a calm machine since 0.2.0. |
| `kestrel --signed` | Seconds, with 6 cores stolen | Input credit waits for the slowest node: [signed-sites](signed-sites.md) |

## Runs that are not in the tables

**454c960a,** a few fixes earlier, on a third machine that was calm. `make scale` passed. Latencies are p99.

| scenario | figures |
| --- | --- |
| `kestrel` | load 4.85 s, join 1.76 s, bursts 29 and 25 ms, withdraw 5.19 s, announce 4.29 s |
| `kestrel-kill` | **264** and 57 ms |
| signed sites | load 5.57 s, join 11.3 s, trickle 89 ms, burst 160 ms, site-lost 447 ms |
| `services` | connect 12.6 s, burst 67 ms, mass-withdraw 200 ms, 1,654 MiB |
| `carrier` | cold start 23.2 s, burst 329 ms, death 389 ms and 509 around it, return 643 ms and 161 around it, 3,122 MiB |
| `kestrel-midtable`, on the busy machine | 17.3 s with the death and 9.8 without. 4833e38c had 15.5 and 12.9. |

`kestrel`'s bulk phases were a fifth faster there than in the tables. The machines differ, and the two commits did not take turns, so [the later rule for heavy churn](carrier-burst.md#what-failed) is not cleared.

**`many-policies`** had a burst of 173 ms in a second run of the same seed, with 200 s stolen. In the first, input came at three quarters of its rate, and most output only when the burst had ended, as in a flood. That was not traced.
f786a859 had 47 ms in between, but its load took 48.6 s and broke P3, where ours took 19.6 and 24.2 s. So a loss in this burst is likely.

**4a0177a4, the last code.** `make scale` passed, with processor times from 15% under its baseline to 11% over. The host took 2,086 s in those 647, and over five cores during `kestrel` and `kestrel-kill`.
Their bursts then had 1 to 2.2 s, and the withdrawal took 11.5 s. Signed sites had a burst of 266 ms, and `services` one of 112. `crowd` ran afterwards in calm, and had 1,514 ms.
