# Bug 1206: a stray line under `[cluster]` kept a cluster of one down

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** The node asked for `standalone = true`, which was there.

**The cause.** The fix of [bug 1122](bug-1122-mistake-hides-the-cluster-table.md) left out the whole section that has the mistake.

**The fix.** Of `[cluster]`, each line stays that is TOML by itself. A key that stands there twice still counts as unknown.

**The test.** `a_stray_line_under_cluster_hides_no_other`, and the case `mistake_under_cluster_stops_a_lone_node`.

**The cost.** None.
