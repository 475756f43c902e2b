# Bug 368: other wrong headings let a refused file pass for one with one node

**Who found it.** A tester of the operator's tools.

**How it showed.** The other nodes' entries were headed `[[cluster.node]]` or `[node.n1]`. With the old disk of a cluster of one, and a cut, that node founded a rival.

**The cause.** [Bug 221](bug-221-draft-keeps-cluster-down.md) looked for misplaced nodes only in lists at the top of the file.

**The fix.** Every table that has an `address` with a port counts, wherever it stands.

**The test** is the end of `nothing_is_guessed_from_a_table_with_a_mistake_in_it`, and the case `misplaced_nodes_found_a_rival`.

**The cost.** None.

**Wrong guesses.** At first a peer whose address had `:179` by mistake counted too, and kept a cluster of one down (`peer_with_a_port_keeps_lone_node_down`). A table with a `group` is no node's.
