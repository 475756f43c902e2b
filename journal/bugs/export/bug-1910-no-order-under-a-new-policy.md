# Bug 1910: under a new export policy, a slow client is sent a moved route's withdrawal first

**Mended, but for a client that has missed changes in more pages than can be queued for it at once (4 MiB at most) when its routes are revealed or edited.** It came with the [order of withdrawals](../../withdrawal-order.md) for MACs, and is as old as [bug 913](bug-913-moved-route-is-withdrawn-first.md) for prefixes.

**How it showed.** MACs move between PEs that have different lowest route targets, while a slow client's export policy changes. It had 738 gaps in 92,000 moves, where 4833e38c had none (one run each).
The search then showed the same in a first table, and in the pages that a change of the client's memberships touches, each with its first seed.

**The cause.** A range that took new rules or a new filter deferred no withdrawals, nor did any range in a first table.
The index of siblings had put a MAC's two routes into one step, and is gone.

**The fix.** [Deferred routes take the new rules and filter too](../../withdrawal-order.md#first-tables-memberships-and-policies), and no round begins inside a first table.

**The rule that was lacking.** A client is behind when a configuration comes into force that changes import, or reveals or edits its routes. To keep the order it would need routes that were gone by then.
The former rules have ended, and the new ones may not be applied to those routes. A view could name the rules of its deferred routes, but a round under way would then need a third index, and a fourth after the next change.
But one step over the whole table needs no past, as its announcements come first. So a round that cannot go on is given up, and all pages in which the client has missed changes go to the present in one step (`export/one_step.rs`).

**Still open.** That step [may now take many turns](bug-3004-one-step-takes-a-node-out.md), so it has no limit of rows. It is still bounded by the session's share of memory, and it is given up when new rules have overtaken it four times. Pages then go to the present one by one, unordered.
These ways to lift the bound on bytes were worked out on paper, and not built:

| way | why not |
| --- | --- |
| Finish the round under the former rules | It announces routes under a configuration that has ended, for as long as a slow peer takes. A leak that an operator has stopped would go on. |
| Two passes as of one index: all announcements, then all withdrawals | Once the first has begun, the second must be possible whatever happens: new rules, shed values, the quarantine, or a route that changes its position. Each needs a new reading of the table, and a mistake leaves a route for good. |
| Send each page's announcements, and keep the bytes of its withdrawals in the journal until the last page | The most promising. Any trouble just releases them. But the bound only moves to the withdrawals' bytes, a second change in the round still loses the order, and receipts and end markers must know of the held bytes. |

**The tests.** `export/tests/moves.rs`, `moves_among_other_events.py` and `POLICY=1 routes_keep_moving.py`. With short steps the search allows gaps, which is the open part.
