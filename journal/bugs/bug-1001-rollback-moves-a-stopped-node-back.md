# Bug 1001: a rollback gave a stopped node its old address back

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** The cluster was degraded when the node started at its new address.

**The cause.** The address at which a node was last heard was believed for ever.

**The fix that was tried.** It counts only for a node in service.

**The test.** `a_rollback_keeps_the_new_address_of_a_node_that_is_still_off`, and the case `rollback_moves_a_stopped_node_back`.

**The cost.** A mistyped address of a node that is off is not undone by a rollback, which says so.

**Undone, so the bug is open.** It kept the mistyped address of a running node (bug 1204). It is kept as [a patch](../../experiments/rollback-by-tenure.patch).
To try the earlier address with a connection would tell the two cases apart.
