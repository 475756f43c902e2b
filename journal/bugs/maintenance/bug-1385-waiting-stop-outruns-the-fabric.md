# Bug 1385: a stop that was already waiting outran the fabric

**Who found it.** A tester of the fixes to the network and BFD.

**How it showed.** All nodes got SIGTERM together, with an advertisement interval of 30 s. Seven of eight sessions ended.

**The cause.** What was not known of a route counted as "not new" ([bug 1075](bug-1075-rolling-restart-outruns-the-fabric.md)), and a waiting stop needs that for only one log entry. It happened in three places.
A fresh process had been told of no connection yet, so it saw no need for a route. Its first report came before steering had ticked. And the entry that puts a node into service
was judged by what its last process had said, which after a crash is "not new".

**The fix.** A route is new until it is known not to be. The entry that begins a tenure marks it so, and a node calls it needless only once every slot with sessions has listed its connections.

**The test.** `a_stop_that_waits_does_not_count_on_the_route_of_a_node_that_has_just_returned`, and the case `waiting_stop_outruns_the_fabric`.

**The cost.** When all nodes restart together, the last one can now wait for up to 31 s, as it does in a rolling restart.
