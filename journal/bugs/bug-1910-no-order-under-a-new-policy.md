# Bug 1910: under a new export policy, a slow client is sent a moved route's withdrawal first

**Mended for first tables, memberships and some changes of policy. Open for the others.** It came with the [order of withdrawals](../withdrawal-order.md) for MACs, and is as old as [bug 913](bug-913-moved-route-is-withdrawn-first.md) for prefixes.

**How it showed.** MACs move between PEs that have different lowest route targets, while a slow client's export policy changes. It had 738 gaps in 92,000 moves, where 4833e38c had none (one run each).
The search then showed the same in a first table, and in the pages that a change of the client's memberships touches, each with its first seed.

**The cause.** A range that took new rules or a new filter deferred no withdrawals, nor did any range in a first table.
The index of siblings had put a MAC's two routes into one step, and is gone.

**The fix.** [Deferred routes take the new rules and filter too](../withdrawal-order.md#first-tables-memberships-and-policies), and no round begins inside a first table.

**Still open.** A client is behind when a configuration comes into force that changes import, or reveals or edits its routes. To keep the order it would need routes that were gone by then.
The former rules have ended, and the new ones may not be applied to those routes. A view could name the rules of its deferred routes, but a round under way would then need a third index, and a fourth after the next change.

**The tests.** `export/tests/moves.rs` and `moves_among_other_events.py`. `POLICY=1 routes_keep_moving.py` is expected to fail.
