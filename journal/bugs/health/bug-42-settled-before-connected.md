# Bug 42: `settled` was said while a lane had not connected

**How it showed.** In the simulator's seed 317 a restarted node's journal connection stood still. Every node said `settled`, and 1.7 s later that node was
taken out. The checker had been changed to excuse it.

**The cause.** `settled` rested on the heartbeats, and on complaints. A lane that has had nothing to carry gives no complaint, and the member never heard
of the workers' lanes at all.

**The fix.** Workers report which nodes they have all their lanes to. No node says `settled` until each node in service has every lane to each other
connected: the log, the journals, the feed and the packets. The checker's excuse is gone.

**The test.** The story `no_node_says_settled_until_every_lane_has_connected`. Seed 317 is kept too, but its timing has drifted.

**Cost.** None between nodes. `settled` ends for as long as a lane is being made anew.

**What no node can know.** A connection that was made, is idle, and has since stopped working, shows only when it is used or probed.

**A second reader** read the fix, and ran its story and 200 seeds without the excuse. None failed.
