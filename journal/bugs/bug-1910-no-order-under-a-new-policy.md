# Bug 1910: under a new export policy, a slow client is sent a moved route's withdrawal first

**Open.** It came with the [order of withdrawals](../withdrawal-order.md) for MACs, and is as old as [bug 913](bug-913-moved-route-is-withdrawn-first.md) for prefixes.

**How it shows.** MACs move between PEs that have different lowest route targets, while a slow client's export policy changes. It had 738 gaps in 92,000 moves, where 4833e38c had none (one run each).
By reading, the same holds in a first table, and in the pages that a change of the client's memberships touches.

**The cause.** A view has one set of rules and one filter. So a range that takes new ones cannot defer withdrawals: it would be sent routes that are long gone, in a new form.
The index of siblings had put a MAC's two routes into one step, and is gone.

**What a fix needs,** on paper. A view would have to name the rules and the filter under which its deferred routes were sent, and each step from it would be two encodings.

**The test.** `POLICY=1 routes_keep_moving.py` is expected to fail.
