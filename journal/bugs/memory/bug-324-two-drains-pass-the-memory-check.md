# Bug 324: Two drains at the same moment both pass the check of memory, and a feed is closed

**Who found it.** A tester of the operator's tools.

**How it showed.** Five nodes with 256 MiB, 70% full. `node drain n3` on n0 and `node drain n4` on n1, at once, as a tool that works on hosts in parallel would. Then one feed adds 25,000 routes to the 551,000.
Both say "holds nothing, and can be stopped". The rest are 90% full, and the feed gets Cease 6/8 and is held down.

**The cause.** Each drain was checked on the node that was asked, before the log had either.

**The fix.** [Memory is judged in the log](bug-323-sigterm-skips-the-memory-check.md), after all earlier departures. Bytes are kept by slot, so work that is on the move counts once.

**The test.** `of_two_departures_at_once_only_one_passes_…`, and the case `two_drains_pass_the_memory_check`.

**The cost.** None beyond that.
