# Bug 1501: a dead designated router had no witness

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** A producer that was a LAN's designated router died, and stayed in use 25 s longer than before.

**The cause.** The fix of bug 1336 knew that two producers share a node only if one of its links had passed between them. All links led to the old pseudonode.

**The fix.** Any route of the node will do, if routes of a second node have passed too.

**The test.** `dead_designated_router_stays_in_use.py`.

**The cost.** None.
