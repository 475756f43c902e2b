# Bug 277: `config rollback` took a configuration for which `apply` found no room

**Who found it.** A tester of faults and limits.

**How it showed.** Routes filled 87% of their share of 256 MiB. A rollback to a file of 5.7 MiB took nodes to 272 MiB, in two runs of four. `apply` refused the same text.

**The cause.** Only a text was held against the nodes' room, and not an earlier version.

**The fix.** Both go through `read_if_it_fits` ([bug 275](bug-275-path-filters-pass-the-budget.md)). Only the way back from a trial is exempt, as the timer would take it anyway. `config show` no longer compiles the earlier version that it prints.

**The test** is `so_is_a_rollback_to_one`, and the case `rollback_passes_the_budget`. That case's feeds now come in smaller steps at the end, since a whole step could pass seven eighths and have feeds closed before the rollback. Its limits are the same.

**The cost.** A rollback can be refused until the budget is raised.
