# Bug 1130: a panic in reading the topology ended each node in turn

**Seen.** A reader of the code found it. With a planted panic, one BGP-LS route ended two nodes of three, and the producer's session.

**Cause.** The thread `outside` called `guard::run`, but had no watchdog, and without one that call guards nothing.

**Fix.** It is watched. A bug in reading BGP-LS routes or in the searches freezes the costs with that reason, and one in an RTR exchange fails that cache.

**Test.** `bug_in_the_topology_ends_each_node.py`, with a panic, a loop and an abort. No bug is planted in RTR.

**Cost.** The route is not quarantined, so the costs stay frozen until it goes. Each change of the topology meets the bug again, and a loop that allocates loses that memory each time.
