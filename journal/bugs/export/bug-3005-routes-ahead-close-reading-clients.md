# Bug 3005: one change of policy closes clients that read steadily

**Mended.** A tester of VPNs and overload found it. It came with [running ahead](../../running-ahead.md), in 0.3.0.

**How it showed.** 240 clients read first tables at 70 KB/s, and 7,500 changes had overtaken those. One change of export policy, or one burst, then altered all of them.
179 to 216 clients were closed for unread output and held down for 300 s, on nodes that had used 215 MiB of 512.

**The cause.** There were two.

1. The listed routes had one view, so they went to the present in one pull or not at all. That pull could take eight times the peer's share of memory, for every peer at once.
2. A peer counted as slow if it had not read in 2 s all that it was offered, however much that was. So the node closed peers for output that it had chosen to queue.

**The fix.**

1. The list has views by position, as the ranges do (`Views`). A pull brings less than half a share of it to the present, the oldest part first, a page at a time. Withdrawals of moved routes follow the share too.
2. A peer that is late, but has read 4 KiB in the last 2 s, is `Reading::Late`. It is spared unless the node is overfull, as one is that cannot be heard. A hand-over leaves that state out, and the new owner measures it again.

**The tests.** `no_pull_gives_a_peer_more_than_its_share_when_all_routes_that_are_ahead_change`, `their_withdrawals_keep_to_the_share` and `one_that_goes_on_reading_is_only_late_however_much_it_was_offered`.
The export search must reach lists that take several pulls. In `export_change_closes_reading_clients.py` memory now rises by 28 MiB, where it rose by 140, and a prompt client waits 0.06 s, where it waited 3 to 4.

**The cost.** No further change joins a list until all its parts are at the present. Each part pins the whole table at its index. Readers that are late can now take a node to the end of its share for routes, and a quarter of its slack, before any is closed.

**What is left.** A pull's small changes and its backlog each have their own share, and a step that another peer has left in the cache may be longer than this one's. One batch of moves, and one route, are never divided.

**Wrong guess.** That each part should pin only its own span. A part's span grows when its neighbour empties, and the table may by then have forgotten that index there.
