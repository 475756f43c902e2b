# Bug 3003: one UPDATE for many crowded routes took a node out

**Mended.**

**Who found it.** A tester of overload.

**How it showed.** 10,000 hosts announced the same 800 anycast prefixes. One step of import ran for over 1 s, and a healthy node was taken out.

**The cause.** Beyond 4,096 paths, every 512th path has the route's paths counted by peer. No budget was charged for that. And a step asked what searching had cost only between two runs of routes, so one UPDATE was one step whatever it cost.

**The fix.** The counting is charged, and a step ends between two prefixes of a run once its budget is spent. The changes to one prefix stay in one step, so that nothing is decided between them.

**The test.** `an_update_for_many_crowded_routes_takes_several_steps` took one step without the fix. `anycast_crowd_takes_a_node_out.py` shows the bug only on some runs, so its passing proves little.

**The cost.** One comparison for each route.

**What is left.** Import still counts its work, and does not ask the measured deadline. The counting takes as long in all as before.
