# Bug 1587: a node's return paused a peer that added few routes

**Who found it.** A tester of clients and connectors. It came with the fix of [bug 497](../sessions/bug-497-growers-get-bystanders-closed.md).

**How it showed.** A node rejoined beside slow clients and heavy churn, between sites 90 ms apart. A bystander's 1,500 new routes took 51 and 57 s to reach a prompt client. With 0.2.0 the worst was 9.2 s.

**The cause.** The pause of growth applied to any peer whose last 512 changes were new routes, however long ago. It then allowed two segments a second, which is 580 packed routes, but only 21 with attributes of their own.

**The fix.** Old values grow by routes, and not by bytes. So a peer is paused only once it has got over 4,096 routes ahead of 512 a second during the pause (`Backlog::follow_pause`). The first form of this caused [bug 1692](../memory/bug-1692-paused-growers-pass-the-budget.md).
In the case the worst of 17 bursts then took 9.9 s.

**The test.** `a_pause_of_growth_spares_small_bursts_and_holds_a_table_until_it_ends`, and `rejoin_beside_slow_clients_pauses_a_bystander.py`.

**The cost.** Each growing peer adds 4,096 more routes before it is paused. Peers that add up to 512 a second are never paused, however many they are, and no test holds the budget against a crowd of those.

**Left.** A whole table that arrives during such a pause still gets two segments a second. That is listed with bug 497.
