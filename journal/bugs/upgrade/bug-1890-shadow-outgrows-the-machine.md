# Bug 1890: two clusters on one machine could each take 75% of its memory

**Who found it.** A second reader of the manual, whose advice was to lower the budget first.

**The cause.** A shadow takes the old cluster's configuration, and with it a budget that assumes a machine of its own.

**The fix.** A following node that has an old node's IP address may be resident in only what the budget leaves of 15/16 of the machine: 19% by default. Past that it refuses more routes, and names the budget with which both fit.
The old cluster holds about as much once it is silent, so the sum also holds after the hand-over. Control groups do not count here, as each unit has its own.

| option | why not |
| --- | --- |
| Refuse if the two budgets exceed the machine | That refuses every hand-over under default settings. |
| Give the shadow a smaller budget | It would close peers or shed standbys instead of refusing, and would have to grow during the pause. |
| Go by the memory that is free now | The old cluster may still grow to its budget, and the packaged unit hides `/proc/meminfo`. |

**What is left.** Clusters that share a machine but no address, as in network namespaces, are not seen. Nor does an older release check when it is the shadow.

**The test.** `a_shadow_gets_what_the_budget_of_the_old_node_leaves`, and the case `shadow_outgrows_the_machine.py`.
