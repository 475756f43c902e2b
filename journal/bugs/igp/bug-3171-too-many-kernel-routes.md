# Bug 3171: too many kernel routes gave a false reason, and took memory past the budget

**Mended.**

**Who found it.** A tester of overload.

**How it showed.** With 20,000 routes and 256 MiB, costs froze and `show igp` said that no node had a route. With 1.2 million, each node read them all without pause, in up to 307 MiB.

**The cause.** The writer dropped the nodes' errors. A dump was gathered whole before it was counted.

**The fix.** A dump is counted as it comes, and ends at the limit. A refused table is read again after 2 s. The error is the reason that `show igp` gives, and the manual names the limit. The limit itself stays, and costs stay frozen above it.

**The tests.** `a_silent_majority_or_a_refused_table_keeps_the_costs_and_says_why` and `many_kernel_routes_freeze_costs.py`.

**The cost.** None.
