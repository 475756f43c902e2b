# Bug 1504: a flapping router prolonged the wait for a torn table

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** One router had lost its Node NLRI, another flapped, and a dead PE stayed in use.

**The cause.** The wait of bug 1110 began again with every router that left.

**The fix.** It does so only when more routers than ever are reached without a Node NLRI.

**The test.** `flapping_router_prolongs_a_torn_table.py`.

**The cost.** None.
