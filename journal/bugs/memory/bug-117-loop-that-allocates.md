# Open: bug 117, a loop that allocated lost all that it had taken

**How it showed.** In a test, a guarded loop that kept what it allocated lost all of that when it was interrupted: 23 MiB with the smallest blocks, where the test stops. One peer may cause eight interruptions or more on each node.

**Cause.** The watchdog counts only time, and an interruption runs no destructor.

**Fix.** The allocator counts what each unit of guarded work takes, and at 32 MiB it interrupts the unit itself. Once an interruption has lost 2 MiB, counted as below, that is the limit of quick units until the process ends.
No call counts for more than a quarter of a limit, so a sound unit may grow a few tables of any size. Sessions' parsing and regular expressions keep the higher limit (`guard::roomy`).
What is lost comes out of the share for routes, up to half of it.

**Tests.** `a_loop_that_allocates_loses_little_and_a_stage_that_grows_tables_is_left_alone` and `what_interruptions_have_lost_comes_out_of_the_share_for_routes`.

**Cost.** A few loads for each allocation. The first such loop loses 32 MiB, or 64 with a vector that doubles, and each later one 2 or 4. A loop in parsing, or in a choice among over 1,024 paths, loses the larger amount each time.
After such a loop, peers that grow are closed sooner. And a sound route that needs over 2 MiB in one quick unit would then be blamed.

**Wrong guess.** To free what the unit had allocated beyond 4 MiB. A second reader found that the cache of one long AS-path expression took 12 MB. An interruption freed most of it, and the process ended with a double free.
That reader marked what outlives a stage, so that it was spared.

**A third reader** read each call of `guard::run`, though not all that a stage can reach, and found no further case. But the compiler checks no such mark, and one new cache in a stage would be a use after free, which can give a wrong table.
So the freeing is gone. To forget `guard::roomy` can only have a route blamed, in the log, and only after a real loop.
The scenario `planted` and the audit's part of that name passed, though no planted loop keeps what it allocates. With the lower limit in force from the start, `add-path`, `places`, `vpn`, `many_long_paths` and `blamed_feed hidden` passed.

**A fourth reader** found two holes in the lower limit. A false alarm while one table or cache grew brought it on. Now only a loss does that the limit would itself have stopped.
And under it a sound decision of 64 paths with 65 KB each had a path quarantined. Now each path that is written is a unit of its own.
The first test and `no_path_of_a_long_decision_is_blamed_under_the_lower_limit` fail without these changes. The first also holds each size of block against the higher limit again.
Before those changes, three nodes ran with the lower limit from the start: two feeds of a million routes, 300,000 more in a row, 200 paths to a prefix, and UPDATEs of 65,000 prefixes.
No quick unit counted over 704 KiB, until 100 paths of 64 KB came within 64 KiB of the limit.
After them the same ran with 4,000 AS-path terms, 16 locations and 3,200 paths to a prefix, and with a tenth of the routes also 64 paths of 65 KB. None counted over 704 KiB, and nothing was lost.

**Still open.** The Adj-RIB-In of a session whose parser was interrupted is lost and not counted, and so are a stage's buffers from earlier units. Enough offending peers can lose more than half of the share, and only a restart gives it back.
With 256 MiB and a full share, one peer can be enough. `so_has_the_least_if_a_loop_that_allocates_is_met_again_and_again` shows that by the budget's sums, and is expected to fail.

**A second reader** of the fourth's changes saw both tests fail without them, and only read the rest. Nothing was found in them.

**Weighed since, and not built.** By the budget's sums, with 256 MiB:

| remedy | why not |
| --- | --- |
| Go on taking from the share for routes below its half. | It carries 128 MiB in place of 80, but leaves 36 of 96 MiB for routes in the test's case and none in the end. So it closes bystanders, which is worse. |
| Take the loss from the caches. | Export already gives up to 26 MiB when the process nears its budget. To count that would pass the test and change nothing in a node. |
| Lower the limits with the budget. | Sound units take up to 12 MB and 704 KiB whatever the budget, so sound routes would be blamed. |

Each only moves the point at which the budget is passed. A bound needs the memory back: a heap for each unit, or a node that hands over and restarts by itself.

**A node now does that.** When it has lost over a sixteenth of its budget, and that and its routes fill half of their share, it asks the log to let it leave, as on SIGTERM. Once the others have its work, the process replaces itself, so it needs no supervisor.
Unlike SIGTERM this never gives up: a lone node, one that is needed and one without a majority serve on. `a_node_restarts_before_it_lacks_that_room_and_not_while_it_has_plenty` holds the rule against the budget's sums.
A planted loop now keeps what it allocates, and `hoarding_loop` has peers trigger it on three nodes of 256 MiB, beside twelve clients and a feed. These are single runs on a busy machine, and in none did a bystander lose a session or a route.

| offenders | restarts | most MiB | MiB in the end |
| --- | --- | --- | --- |
| 24 in parsing, 3 s apart, before this | 0 | 407 | 333 to 407 |
| the same now | 24 | 114 | 36 to 45 |
| 30 in export, which all nodes meet, 1 s apart | 22 | 106 | 37 to 89 |
| 24 in parsing, at once | 3 | **514** | 36 to 44 |
| 4 in parsing, on a lone node | 0 | 228 | 228 |

**Its cost.** After such a bug, peers can have nodes restart in turn, and the cluster has a node less meanwhile. With the least budget one peer is enough for one restart. A new process has the higher limit again.

**What remains.** Losses that come faster than the hand-overs, or while a node cannot be spared, still pass the budget (`PAUSE=0 hoarding_loop`), and until the restart the smaller share can close a peer that grows.
An offender is known only once it has been tried, and to refuse all input meanwhile would stop the bystanders' routes. To restart without waiting would end every session when all nodes meet the loop in export.

**A second reader** ran the restart on real processes, and found two faults. Both are mended, and `restart_for_memory` failed for each before.

| fault | now |
| --- | --- |
| A SIGTERM in the last moment was caught by the old process and forgotten, so `systemctl stop` would have waited for ever. | It ends the process (`term`). |
| With a mistake in its configuration file, the node handed over and then could not start. So a peer ended a node. | It first reads the file, its certificates and its tokens, and serves on until they are sound (`file`). A file that breaks during the hand-over still ends it. |

The new process had the same capabilities (also with an ambient CAP_NET_RAW alone), signal masks, affinity, priorities, limits and number of descriptors. It has since [run under systemd](../../outside-check.md#long-runs-and-checks-by-hand-at-a45dbd7), on machines of `systemd-nspawn`.
Two nodes, and three with one down or drained, served on. Five with one down restarted in turn, and a drained node came back drained. Sixty offenders with the six other planted bugs caused no restart, also with routes at 65% of their share.
`hoarding_loop` let any restart excuse any node's being taken out. Now it excuses only that node, once, and until it is ready.

**One cost is dearer than it sounded.** When one of three nodes was killed just as another restarted, every session ended, as it would in any restart. That lasts about a second with small tables, but here peers choose the moment. Five nodes can spare both.

**What is still open, in short.** If a bug of ours is a loop that keeps what it allocates, each interruption loses memory: up to 64 MiB the first time and in parsing, and otherwise 4. A node that needs it back hands over and restarts. Peers that trigger it faster than that, or while the node cannot be spared, take it past its budget, the least budget after some 80 MiB.

**No other attempt is in sight.** The allocator could give each unit a heap of its own, but to free that heap is the freeing that was tried and taken out: whatever a stage has cached from it would dangle.
Without freeing, each offender that is tried loses memory, and only a restart returns it. So the loss is bounded only by refusing untried input, or by restarting a node that cannot be spared, and both end or starve bystanders.
