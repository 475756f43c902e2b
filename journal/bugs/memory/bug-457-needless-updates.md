# Bugs 457 to 460: slow clients were sent repeats, and withdrawals of routes that they never had

**Seen.** With 300 export policies, a load sent 12 million routes and 114 to 443 million withdrawals of routes that no client had (457). A client whose own routes became the best during its first table was sent
their withdrawals (458). After A, B, A a slow client was sent A again, 11 million times in one run of flaps (459). Once in 17 plain loads an eBGP peer got a route twice (460).

**Cause.** A cursor said only that a route had changed since, and not what it had been. The lab allowed any withdrawal, and any repeat whose decision might have changed and come back. The cause of 460 was never found.

**Fix.** The table keeps the old value that each peer holds, and export sends the difference ([moving-views](../../moving-views.md)).

**Test.** `own_routes_withdrawn.py` and `slow_client_repeats.py`. The lab and the simulator now fail on every repeat and every needless withdrawal, in each scenario and seed, so 460 cannot come back unseen.

**Left.** A client that stalls past the memory budget can be sent either. The load of 457 was not run again at its full size.

**Why no fix is possible within a budget.** To send no needless withdrawal, a node must know for each route whether the client holds it, and to send no repeat, in which form.
Clients that stalled at different moments hold unrelated states, so that knowledge grows with clients times routes, and any budget can be exceeded. One of four things must then give way:

| give up | why not |
| --- | --- |
| the budget | P6. |
| input, until the client reads | A slow client would delay all others. |
| the client's session | It would be sent the whole table again, and lose its routes meanwhile. |
| exactness | This is the choice. The client's table ends up right. |

A digest for each old value and update group would put that moment off, most of all for long attributes, but not remove it. It was not tried. `stall_past_the_budget_repeats_routes.py` is expected to fail.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
