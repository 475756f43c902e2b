# Bug 350: a `name` in a `[[peer]]` kept a cluster of one down

**Who found it.** A tester of the operator's tools.

**How it showed.** A refused draft gave a peer a `name`. At the next restart the node exited.

**The cause.** The last mend of [bug 221](bug-221-draft-keeps-cluster-down.md) took any entry with a `name` for a misplaced node.

**The fix.** An entry of `[[peer]]` counts as that only if its address has a port.

**The test** is the end of `nothing_is_guessed_from_a_table_with_a_mistake_in_it`, and the case `named_peer_keeps_lone_node_down`.

**The cost.** None.
