# Bug 1141: a mistyped BGP cluster id stopped a node

**Who found it.** A tester of the fixes of bugs 974 to 989.

**How it showed.** With `cluster id = "192.0.2.1"` under `[router]`, the node refused to start.

**The cause.** The fix of [bug 978](bug-978-second-id-line-revives-the-old-cluster.md) took any line that began with `cluster` for that table's.

**The fix.** Under another heading, such a line counts only if it has something in the form of a cluster's id.

**The test.** `an_id_that_cannot_be_read_is_not_taken_for_none`, and the case `mistyped_bgp_cluster_id_stops_a_node`.

**The cost.** None.
