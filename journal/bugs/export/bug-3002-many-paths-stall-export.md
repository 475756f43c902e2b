# Bug 3002: many groups that take 32 paths make one step run too long

**Mended.** It was new in 0.3.0.

**Who found it.** A tester of export.

**How it showed.** 200 clients with `add_path.send = 32`, in 20 locations and with a community filter each, were sent 4,000 prefixes with 40 paths. Nodes were taken out, as in [bug 3001](bug-3001-prefix-sets-stall-export.md).

**The cause** is the same: a shared step that was far too long was halved and tried again, with no look at the turn's budget.

**The fix.** [Turns end by processor time](../../turns-by-time.md). Groups also share a step only as long as one route takes a few milliseconds for all of them, since an attempt can end only between two routes.

**The test.** `bug_3002_many_groups_take_many_paths` in `crates/rib/tests/long_turns.rs`, with one node's share of those clients.
In one run each on real processes, 0.3.0 lost two nodes and took 26 and 22 s for a load and a change. With the fix none was lost, they took 8 and 12 s, and no turn passed 100 ms.
