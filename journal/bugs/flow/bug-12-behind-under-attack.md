# Bug 12: under attack, honest clients were over 30 s behind

**How it showed.** `testing/audit/run "all-at-once: growth"`: peers fill the memory budget and strangers flood the door, while two nodes of five restart.
Clients of those two were over 30 s behind, and once a node took 336 MiB of its 320.

**Cause.** Each session that had moved brought a big pass of its own, over nearly two million entries that its policy rejects.
- A plan took most of the room that there was, and was dropped after a second for the next update group's.
- A step encoded one chunk of a big pass, however little that cost, and the flood left few steps.
- Standbys kept their owners' chunks outside any budget ([bug 71](../export/bug-71-standbys-chunks.md)), and the allocator's holes can pass their eighth of it.

**Fix.** A plan that does not fit is made an excerpt at a time (`rib/export/plans.rs`), so nobody waits for room. Room, planning and chunks go round by update
group. A step encodes up to eight chunks that cost little. Export gives way to the resident size, down to a third of its share, as it is the one large
part that can be made again.

**Tests.** In `rib/export/tests/bounds.rs`, `sessions_that_each_bring_a_big_pass_all_get_on_at_once_and_within_the_budget`,
`a_group_with_many_sessions_in_big_passes_gets_no_more_room_or_planning_than_another` and `chunks_that_cost_little_do_not_take_a_step_each`. In
`node/budget.rs`, `export_gives_way_when_the_process_nears_its_budget`. On four cores the audit's tables were right after 6 to 17 s in seven runs, with a peak of
271 to 280 MiB. Without the fix they were still wrong after 30 s, with 303 MiB.

**Cost.** Each excerpt takes one more look at the table. Near the budget, more is encoded twice.

**Wrong guesses.** More room for plans mends the lag, and breaks the budget. A thread of its own for steering was not needed.

**A second reader** ran export's random model for 60 seeds with up to 500 prefixes and a budget that jumped between a half and less than a tenth, so that plans seldom
fit. It has moves, refreshes, several paths, changes of policy and sweeps. No peer got a wrong table, and every one caught up or was refused. The audit's part passed once more,
with tables right after 14.9 s and a peak of 279 MiB. Sweeps of tombstones could starve plans, which is [bug 94](../changes/bug-94-plans-among-sweeps.md).
