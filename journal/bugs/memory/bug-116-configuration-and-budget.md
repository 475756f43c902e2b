# Bug 116: the budget refused configurations that fit, and let others pass it

**How it showed.** With a budget of 256 MiB:

- e0e26f4 applied 6.9 MiB at a peak of 163. After [the fix of bug 57](bug-57-config-memory.md) anything over 2.25 MiB was refused (`long_configuration_fits`).
- An upgraded node with such a file did start, but with 24 MiB for routes in place of 96. So peers would have been closed while memory was free.
- On 16 nodes, the one that was given 6.9 MiB reached 342, as it made two copies of the text for each node.
- A node started from a file of any length. A start takes about 18 times that.

**Cause.** All that a change takes was set aside for good, and out of the share for routes alone.

**Fix.** Only what a configuration keeps is set aside: eight times its length, of which a sixteenth of the budget comes out of the slack. A change is held against the whole budget, less what the node needs with the routes that it has.
As room is no longer kept, that goes for every file and for the commands that edit one. A file that raises the budget, a confirmation, a rollback and a forced removal always pass. All nodes are sent one shared copy.
A node with an empty disk refuses a file that its budget cannot start from. One that has been in a cluster always starts.

**Tests.** `a_configuration_that_fits_the_least_budget_is_not_refused`, `a_long_configuration_takes_from_routes_only_what_it_keeps` and `a_new_node_does_not_start_from_a_file_that_is_too_long_for_its_budget`. Only the case shows the shared copy.

**Cost.** `peer disable` can be refused, until the budget is raised. With routes at seven eighths of their share that takes a file of 1.5 MiB for a budget of 256, and of 24 for 8,192.

**Wrong guess.** That 32 times the length was too much. A first change takes 19, but a later one took 31 on three nodes and 34 on sixteen. So we now count 36, and an idle node with 256 MiB takes 6.2.

**Not covered.** A file is parsed once, by one node, before its budget is known. A rollback may pass the budget if routes have grown since the change.

**A second reader** read every way to change the configuration, saw the test of the share fail with the old factor, and ran the case on three nodes and on sixteen.
A file that dropped `memory.budget_mib` was held against the old budget. So it could pass though some machine was too small, or be refused though it was the way to more room.
Now each node reports `default_budget_bytes`, which is new in `MemoryStats` between nodes and in the API. The test is `a_file_that_drops_the_budget_is_held_against_each_machines`.
A third reader only read that change, and found nothing.
