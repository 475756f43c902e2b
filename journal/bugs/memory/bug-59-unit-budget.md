# Bug 59: under the packaged unit the budget was always 6,144 MiB

**How it showed.** A node with the unit's `/proc` had another default budget than its neighbours on the same machine (`unit_budget`).

**Cause.** `ProcSubset=pid` hides `/proc/meminfo`. Without it the node did not look at its control group either.

**Fix.** It asks `sysinfo(2)` when the file is missing. The file still comes first, as a container may show a smaller machine there.

**Test.** `the_memory_is_known_though_proc_shows_only_processes`.

**Cost.** None. We had no wrong guess.

**A second reader** read it and found no hole. The case was not run again.
