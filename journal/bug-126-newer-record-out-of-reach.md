# Bug 126: a node that could not hand over its newer record kept the cluster from forming

**How it showed.** In a test of [bug 37](bug-37-sick-founder.md), only one disk of five had taken the last change. After a loss of power that node lost its large packets.
The other four formed no cluster for as long as we waited, although they do at once if it is switched off.

**Cause.** Nobody founds while it hears of a newer record. The hellos arrived, and the record did not.

**Fix.** After 30 s such a node counts as absent, and so not among the founders. If the others are enough without it, its record was never confirmed. A node with an empty
disk waits on, and so does a recovery.

**Test.** `a_node_that_cannot_hand_over_its_newer_record_keeps_no_cluster_from_forming` in `cluster/tests/faults/durability.rs` failed before the fix.

**Cost.** With two bad disks, a cluster may now come back with an older configuration where it would have waited for the sick node.

The time is not counted from a fresh start, as each founding that the sick node attempts would set it back.
