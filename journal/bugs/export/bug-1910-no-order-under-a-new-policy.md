# Bug 1910: under a new export policy, a slow client is sent a moved route's withdrawal first

**Mended, but for a client that has missed changes in more than 128,000 rows or 4 MiB of pages when its routes are revealed or edited.** It came with the [order of withdrawals](../../withdrawal-order.md) for MACs, and is as old as [bug 913](bug-913-moved-route-is-withdrawn-first.md) for prefixes.

**How it showed.** MACs move between PEs that have different lowest route targets, while a slow client's export policy changes. It had 738 gaps in 92,000 moves, where 4833e38c had none (one run each).
The search then showed the same in a first table, and in the pages that a change of the client's memberships touches, each with its first seed.

**The cause.** A range that took new rules or a new filter deferred no withdrawals, nor did any range in a first table.
The index of siblings had put a MAC's two routes into one step, and is gone.

**The fix.** [Deferred routes take the new rules and filter too](../../withdrawal-order.md#first-tables-memberships-and-policies), and no round begins inside a first table.

**The rule that was lacking.** A client is behind when a configuration comes into force that changes import, or reveals or edits its routes. To keep the order it would need routes that were gone by then.
The former rules have ended, and the new ones may not be applied to those routes. A view could name the rules of its deferred routes, but a round under way would then need a third index, and a fourth after the next change.
But one step over the whole table needs no past, as its announcements come first. So a round that cannot go on is given up, and all pages in which the client has missed changes go to the present in one step (`export/one_step.rs`).

**Still open.** That step is bounded by the work of one turn and by the session's share of memory. Beyond those, pages go to the present one by one, unordered. The only bounded way that we see is to finish the round under the former rules, as far as the new ones accept its routes. That sends messages under a configuration which has ended, and was not built.

**The tests.** `export/tests/moves.rs`, `moves_among_other_events.py` and `POLICY=1 routes_keep_moving.py`. With short steps the search allows gaps, which is the open part.
