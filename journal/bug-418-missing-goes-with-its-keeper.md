# Bug 418: `Missing` went with its keeper, and does not come if that one's disk is full

**Who found it.** A tester of the fix of bug 398.

**How it showed.** `node remove` took out the node with the only copy of a change, without a word. And a node whose disk takes no save joins, but nothing says that it has changes which the cluster lacks.

**The cause.** A removal dropped the node's names from the record. And only a text that has been written is named.

**The fix** is of the first. Such a removal is refused unless it is forced.

**The test** is `nor_is_such_a_node_removed_unawares`, and the case `missing_goes_with_its_keeper`. With `full` that is expected to fail.

**The cost.** A node with kept files must be rid of them first, or removed by force.

**Left to try.** The full disk keeps its record, its log says that nothing can be saved, and the line comes once there is room. To show it sooner needs a line that names no command.
