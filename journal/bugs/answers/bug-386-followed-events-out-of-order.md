# Bug 386: `events --follow` showed a peer's events out of order

**Who found it.** The author, who tried a lead that had only been read.

**How it showed.** While nodes were drained, a follower was told that a session had moved, and then that the one before had ended: 21 of 12,888 events.

**The cause.** A follower got events as they arrived, and each node's come by a way of their own.

**The fix.** Before followers are told an event, all nodes are asked for any that came before it. One that still comes after a later one of its peer, as from a paused node, ends with "(told late)".

**The test.** `a_follower_is_told_each_event_once_and_in_order_or_else_as_late`, and the case `followed_events_out_of_order`.

**The cost.** A round of questions for each batch, which followers share. It waits 0.2 s for a silent node.
