# Bug 1206: a stray line under `[cluster]` keeps a cluster of one down

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** The node asks for `standalone = true`, which is there.

**The cause.** The fix of [bug 1122](bug-1122-mistake-hides-the-cluster-table.md) leaves out the whole section that has the mistake.

**The fix.** None was tried, so this is open. Mend the file.

**The test.** The case `mistake_under_cluster_stops_a_lone_node`, which is expected to fail.
