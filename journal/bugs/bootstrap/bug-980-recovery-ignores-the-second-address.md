# Bug 980: a recovery went ahead beside nodes that answered on their second addresses

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** The second cluster reset all the real one's sessions.

**The cause.** Only each node's `address` was tried.

**The fix.** `require_stopped` tries both addresses of every node that the source, the file or this node's own disk lists, unless the new cluster has that node
at that address. So a restore also refuses beside nodes that its backup predates, or that still run at the addresses which it replaces.

**The test.** `a_node_that_is_left_out_is_tried_at_every_address_that_is_known`, and the case `recovery_ignores_the_second_address`.

**The cost.** A second for each further address that is silent.
