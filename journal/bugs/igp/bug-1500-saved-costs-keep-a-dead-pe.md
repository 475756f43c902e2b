# Bug 1500: saved costs kept a dead PE

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** After a cold start with one producer away, the other withdrew a PE, and the client stayed on it.

**The cause.** The fix of bug 1339 filled gaps from the costs in force, so no prefix ever left them.

**The fix.** A saved prefix is dropped once a producer has exported it. One that died during the outage still keeps its saved cost until all producers are back.

**The test.** `saved_costs_keep_a_dead_pe.py`.

**The cost.** None.
