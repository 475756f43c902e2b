# Bug 1001: a rollback gave a stopped node its old address back

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** The cluster was degraded when the node started at its new address.

**The cause.** The address at which a node was last heard was believed for ever.

**The fix.** It counts only for a node in service. Any other node gets its earlier address back only if that accepts a connection.

**The test.** `a_rollback_keeps_the_new_address_of_a_node_that_is_still_off`, and the cases `rollback_moves_a_stopped_node_back` and `rollback_keeps_a_mistyped_address`.

**The cost.** Up to 1.5 s for such a rollback. A mistyped address of a node that is off is not undone, and the rollback says so.

**Wrong guesses.** [To believe only nodes in service](../../../experiments/rollback-by-tenure.patch) kept the mistyped address of a running node (bug 1204).
