# Bug 1802: the paths to one prefix cost their square

**How it showed.** A peer sent 1,000 paths to each of 200 prefixes. That took 13 s of processor time, and 100 paths took 0.13 s. No route was wrong.

**Cause.** For each new path, the Adj-RIB-In counted the prefix's paths by walking a B-tree. The shard then searched them one by one, and a ranking read the attributes of all.

**Fix.** The Adj-RIB-In keeps the count of each prefix that has more than eight. A shard keeps [paths in the order of their merit](../../compact-paths.md), with an index from 49 on, and a ranking reads only the leading ones.

**Left.** Paths that tie up to the origin are all compared in each decision of their prefix. A change still moves up to 16 bytes for each path of its prefix.

**Test.** `paths_stay_in_order_and_are_found_and_counted_as_the_list_grows_and_shrinks`, and `a_keys_paths_are_counted_as_they_come_and_go`.
