# Bug 2840: routes that are ahead delay prompt clients when an export policy changes

**Mended.** It costs only time, and came with [running ahead](../../running-ahead.md).

**Seen.** Three nodes share four busy cores, with 600,000 prefixes and 80 changes a second. Sixty clients read 30 to 48 KB/s. A new export policy alters 16 routes.
These are a prompt client's delays in the next 4 s, with one figure for each change of policy.

| | median, ms | longest, ms |
| --- | --- | --- |
| the slow clients have routes ahead | 425, 508 | 1,718, 1,769 |
| the same, in a later run of the case | 75 | 421 |
| the same on f786a859, before the lists | 15, 46 | 126, 195 |
| they are behind, and nothing has run ahead yet | 8 | 37 |
| no slow clients | 7 | 54 |

**Cause,** by reading. Under new rules `update_ahead` sends the list with `Scope::Whole`, which walks every row of each page that has a listed position: nearly the whole table.
The step is named by the peer's list and view, so few share it, and it counts as urgent work. The prompt client is under former rules too, so its changes need that same work and wait for the other peers' walks.
The delay should so grow with the table and with the slow peers of a node. It was not measured in a crowd at full size.

**The fix.** That step now counts as bulk work, so no small change waits for it. It still walks each page that has a listed route.
The case did not show the bug just before this fix either (longest 136 ms), so only the test shows the gain.

**The test.** `routes_that_are_ahead_take_new_rules_without_the_work_for_small_changes` in `export/tests/running_ahead.rs`.

**Case.** `routes_ahead_delay_a_prompt_client.py`. Its only run stayed under its limit of 0.5 s. The other rows are from its draft, which had the same workload.
