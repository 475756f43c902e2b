# Bug 996: the new cluster closed slow clients just after a hand-over

**Who found it.** A tester of upgrades.

**How it showed.** From five nodes to three, 7 of 50 clients that were 1 MB behind were closed for memory.

**The cause.** The backlog was limited for each old node. The new cluster keeps three copies of it, and nobody asked whether those fit.

**The fix.** The command gives every new node the size of each backlog: after the rehearsal, and again in the pause, as 0.2.0 reports none earlier. A node fails the
hand-over if its copies would take over seven eighths of what unread output may. One function gives that limit to this check and to the eviction.

**The test.** The case `backlog_gets_slow_clients_closed`.

**The cost.** One more round trip in the pause, and such a hand-over waits until the clients have read more.
