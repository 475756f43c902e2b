# Bug 2200: one unlucky sample of export's rate paces a cold start for ten minutes

**How it showed.** At 2ac45ee2 the cold start of `carrier` had half of its input left after 250 s, on a calm machine, and had sent 215 GB. Two shorter runs began the same way.

**The cause.** A first load may [overrun its room](../../export-debt.md#a-first-load-that-overruns-its-room) only if every node's best rate would send the table in 12 s. Those rates are taken in the first two seconds, while slow readers fill their buffers.
Six like nodes showed 57,000 to 207,000 routes a second, and all then exported about 93,000. The lowest of six such samples nearly always refused.

**The fix.** Nodes tell each other their rates. Each goes by the mean, but by no more than twice its own, and the limit is 16 s. A node that is far slower than the others still stops the overrun.

**The test.** `one_unlucky_sample_stops_no_overrun_and_a_node_that_is_far_slower_does`. Two runs at full size on a calm machine took their input in 9 s.

**Open in part.** A cluster that misses the limit is still paced for that long, with nothing in between. That happened in one run without LTO, on a host that took up to four cores.
