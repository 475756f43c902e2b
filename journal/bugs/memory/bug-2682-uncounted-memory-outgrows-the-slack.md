# Bug 2682: what no share counts takes a node past a small budget

**Open.** It breaks P6's bound on memory by up to 11%, with a budget of 320 MiB and route memory nearly full. No session ended and no route was wrong.
Two of its causes are lessened: empty queues, which held 9 to 21 MiB, and [the allocator's holes](#the-second-attempt), by about 10. The audit's `all-at-once` can still pass the budget.

**Who found it.** [The outside check](../../check-of-0.3.md), at f786a859.

| peak of 320 MiB | 4833e38c | f786a859 |
| --- | --- | --- |
| `paused_growers_pass_the_budget.py`, the case of bug 1692 | 302, 318 | 355, 324, 335 |
| the audit's `all-at-once` | not run beside it | 312 in the growth attack, and 338 in the next |

It is the first cause of [bug 497](../sessions/bug-497-growers-get-bystanders-closed.md#growing-peers-are-paused), and has grown. The budget leaves 104 MiB for what is not counted.
In the case, both programs counted 220 MiB at the end. The rest was 96 MiB before, and 101 to 112 at f786a859. In the growth attack on three cores it reached 145.

## What the heap holds

From [`heap-trace.patch`](../../../experiments/heap-trace.patch), in three runs of the case and one of the growth attack. The patch takes the first mapping for the program's, but the allocator's arena now lies below that.

| not counted | MiB |
| --- | --- |
| the program's pages, without LTO | 36 to 39 |
| the allocator's holes and rounding | at least 20 to 40 at a peak, and 70 after the growth attack |
| **empty queues:** the stages' inboxes, the bus and the feeder, each with room for up to 32,768 messages | 9 to 21 |
| the cluster log | 6 to 10 |
| **the ids of ADD-PATH** (`PathIds`), 104 bytes for each route whose neighbour has others; only in the audit | 10 to 13 |
| the route history | 2 to 3 |
| a list of packets to send, after forged SYNs | 1 to 3 |

The holes are mostly among blocks of 8 to 80 KiB: hash tables, frames and entries of the log. Their pages have 512 KiB, and one block in use keeps the whole page.
After the attack such pages came to 72 MiB, for about 20 in use. Which burst widens the queues was not traced.

**Wrong guesses.**

- That the newer threads never give their pages back. Encoders and deciders do, after each job.
- That the audit's 338 rests on holes. The next attack begins while lagging clients still hold the growers' withdrawn routes. In one run those old values took 107 MiB, and two nodes were then stopped.
- That the allocator's pages can be visited while the node runs. Nodes died of that trace.

## The first attempt

The first needs `unsafe` code on every free, had no second reader and did not mend the audit, so it was left out at first. The second was not run by itself.
Neither change acts until the process has had three quarters of its budget, and no share has changed.

- **A freed block of 8 to 80 KiB gives its pages to the kernel** (`Heap` in `stratus/sys.rs`). That goes on for a minute after the process has shrunk, as the routes of an attack are freed only then.
- **The workers shrink their queues** whenever they are asked for their free pages.

| the case, on four shared cores of a very busy machine | peak of 320 MiB |
| --- | --- |
| with the trace, and discarded blocks | 305 |
| with the trace, and both changes | 296 |
| before, side by side with the next row, with LTO | 304, 297 |
| **both changes,** without LTO | 273, 270 |

**The program without the fix passed these runs too.** The case takes less memory on starved cores: beside the audit it peaked at 275 without the fix. So the runs show a gain of 27 to 31 MiB,
and not that the worst run of 355 would now pass. The first two rows are single runs under different loads, so they do not give each change's own gain. In the second, the queues had under 1 MiB.

**The audit was not passed.** With the fix, on starved cores, the growth attack peaked at 301 MiB and the next at 331, where the run was stopped. Without the fix, and with the trace and the case beside it,
the growth attack alone took 353. A second run with the fix was too starved to reach those attacks in the time that was left.

**Cost.** Near the budget, each such block costs a system call and up to 19 page faults. That was not timed. Far below the budget, a free costs one more comparison.

## The second attempt

mimalloc has a heap profiler of its own, which needs no patch: `MIMALLOC_PROFILE=FILE MIMALLOC_PROFILE_TIME_INTERVAL=20`, and then `go tool pprof -raw`. Its sample rate is in bytes.
In the case, a node of 1a59e251 had about 277 MiB and counted about 170. The profile and the kernel gave:

| | MiB |
| --- | --- |
| blocks in use | 183 |
| of those, the cluster log's messages and the packet buffers, which only the base covers | 11 and 8 |
| the program's pages | 39 |
| the rest: holes, the allocator's own data, and stacks | about 55 |

So no large structure escapes the count there. The base of 64 MiB is spent before any hole, and the holes and the links then need more than the slack.

**Change.** Freed blocks of 8 to 80 KiB now give their pages back, as in the first attempt. That begins once the budget has 128 MiB left, or an eighth if that is more, and no longer at three quarters.
A small budget so begins sooner and a large one later. From the same mark on, a growing process keeps no freed page. No share has changed, so no capacity is lost.

Single runs in turns, with all nodes and peers on four cores. Only 1a59e251 was built with LTO, and "before" is the same tree as "after" without this change.

| peak, MiB | 1a59e251 | before | after |
| --- | --- | --- | --- |
| the case, with four threads a node (budget 320, `VmHWM`) | 311 | | 292 |
| `all-at-once: growth` (budget 320) | 313 | 290 | 313 with the profiler, 292 with `perf`, 284 |
| in that, the mean of what is not counted, while the node had over 240 | 135 | 114 | 114, 106, 103 |
| `named-tombstones`, with four threads a node (budget 256) | 133 | | 122 |

**No run passed its budget, not even with 1a59e251,** so these show a margin and no fix. Like with like, the gain is about 10 MiB. The other attacks of `all-at-once` were not run.

**Cost.** In the growth attack, the workers spent 7% of all samples on page faults and 3% in `madvise`. How much of that they did before was not measured.
The two runs with the profiler and with `perf` missed the audit's minute for the cluster to settle, as starved runs have before (bug 497). The plain run met it, and its attack took 71 s against 72.

**Weighed, and not built,** as no run could have shown that it helps:

- To shed stalled peers' old values by the resident size. They took about 70 MiB in the case. But shedding sends needless UPDATEs, which P1 forbids after a death.
- To pause growth by the resident size alone. Holes do not go while peers wait, so that wait need not end.
- To space a paused peer's trickle by its hold time. It is reckoned for 9 s, and the case has 90, so growth during a pause could be ten times slower. This is the next thing to try.

## What is left

- Old values may take a node past its budget while clients keep reading, as [the manual](../../../docs/configuration.md#slow-clients) says. The audit allows no such overdraft. That is bug 497.
- Beside those 107 MiB of old values, a node counted 156 in all and had 284. That node was not traced. Its routes had just fallen to a quarter, so we suspect holes among small blocks, which cannot be discarded.
- `PathIds` should count towards the shards. That lowers the capacity with ADD-PATH, and changes which peer is charged for growth.

| weighed, and not built | why not |
| --- | --- |
| Take the route history's share out of route memory | By reckoning it saves about 7 MiB, and changes every documented capacity. |
| Close growers sooner once the process nears its budget | Closing turns routes into old values, and the process went on growing after that. Holes that an attacker has left would also count against honest peers. |
| Unmap the program's unused pages | The resident size would fall, and the machine would gain no memory. |

A base of about 96 MiB instead of 64 may help, with a larger least budget. Until then, leave a small budget a fifth more of the machine than it names.

**Tests.** `paused_growers_pass_the_budget.py` and `make audit PARTS=all-at-once` may fail. Two tests in `stratus/sys.rs` cover the discarding.
