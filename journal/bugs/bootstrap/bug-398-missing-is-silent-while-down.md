# Bug 398: nothing said that changes were missing while their keeper was down

**Who found it.** The author, by reading.

**How it showed.** A node had set aside the only copy of a change, and `show cluster` said `Missing`. Once that node was down the line was gone, although the cluster still lacked the change.

**The cause.** `show cluster` asked only the nodes that run.

**The fix.** A node puts the names of up to eight such files into the record, through the log (`member/kept.rs`). They count while it does not answer, and go when it names no more or is removed.

**The test** is `what_a_node_keeps_is_known_while_it_is_down_…`, and the case `missing_is_silent_while_down`.

**The cost.** One entry and one save whenever the names change. They go at the end of the disk's format 4, and only while there are any. An earlier release reads such a file, and keeps a copy when it replaces it.
