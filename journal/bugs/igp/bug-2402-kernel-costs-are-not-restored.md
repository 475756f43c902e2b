# Bug 2402: with `igp.kernel_table`, a cold start ignored the saved costs

**Who found it.** A tester of the kernel's costs.

**How it showed.** After a loss of power, a client with graceful restart had its exit replaced by a worse one until the IGP was back.

**The cause.** The costs were saved, but only the learner of BGP-LS read them. And one node's first routes passed for the whole IGP.

**The fix.** The saved costs are restored, and stay until half of the nodes have routes.

**The test.** `kernel_table_gives_a_wrong_exit.py cold_start`, and `bug_2402_saved_costs_stay_until_half_of_the_nodes_have_routes`.

**The cost.** A cluster in which most daemons never return keeps the saved costs. `show igp` says so.
