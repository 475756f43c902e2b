# Bug 217: nodes that were restored from old copies founded a rival

**Who found it.** A tester of disks and recovery.

**How it showed.** The first three nodes of seven came back with disks from before the cluster grew. They founded a second cluster, although the members kept calling them.

**The cause.** They refused those calls, and learned nothing from them. With all of their list there, they did not wait at all.

**The fix.** That of [bug 216](bug-216-refusal-is-no-absence.md): they listen first, and heed a caller that serves or has a newer record.

**The test.** `nodes_with_old_or_empty_disks_heed_…`, `also_if_their_ports_come_up_late`, and the case `restored_nodes_found_a_rival`.

**The cost.** That of bug 216.
