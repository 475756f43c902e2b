# Bug 427: sorting the `[[node]]` entries has idle feeds closed

**Who found it.** A tester of the operator's tools.

**How it showed.** Eight nodes were 45% full of long attributes. A file that differed only in the order of its nodes was applied. `diff` and `apply` said "No setting changes", and two to six of 16 feeds were closed (P7).

**The cause.** The ring that places the work follows the order of the nodes. Nearly all work moved, and nodes held old and new copies at once. Neither `diff` nor the forecast took an order for a change.

**The fix.** It is none now. The nodes that stay keep the order that the log has for them, whatever the file's (`settings_after`). A new node takes the place that the file gives it.

**The test.** `nodes_keep_their_order_whatever_that_of_the_file`, and the case `reordered_nodes_close_idle_feeds`.

**The cost.** None.
