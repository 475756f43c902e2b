# Bug 418: `Missing` went with its keeper, and does not come if that one's disk is full

**Who found it.** A tester of the fix of bug 398.

**How it showed.** `node remove` took out the node with the only copy of a change, without a word. And a node whose disk takes no save joins, but nothing says that it has changes which the cluster lacks.

**The cause.** A removal dropped the node's names from the record. And only a text that has been written is named.

**The fix.** Such a removal is refused unless it is forced (see also [bug 426](bug-426-kept-file-bars-its-own-return.md)). A node that cannot write the text names `state` itself, and `Missing` then says to keep that and mend the disk.

**The test** is `nor_is_such_a_node_removed_unawares`, `changes_that_the_cluster_lacks_are_named_…`, and the case `missing_goes_with_its_keeper`, also with `full`.

**The cost.** A node with kept files must be rid of them first, or removed by force. An earlier program shows the new line as `Kept`.
