# Bug 1503: one node's old costs overruled LOCAL_PREF

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** A PE had joined while the computing node was down. After a cold start its path was the last resort.

**The cause.** The fix of bug 1339 read only the computing node's file.

**The fix.** The file has the time of its saving, and the newest among the nodes in service counts.

**The test.** `old_saved_costs_overrule_local_pref.py`.

**The cost.** None.
