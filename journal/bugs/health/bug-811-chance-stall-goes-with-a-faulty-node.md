# Bug 811: a node with a chance stall was taken out together with a faulty one

**How it showed.** The pings of [bug 741](bug-741-suspension-in-a-chain-of-cuts.md) changed which packets the simulator loses. One seed of
`shared_loss_does_not_keep_a_node_that_loses_its_large_packets_for_over_3_s` then took a healthy node out too.

**The cause.** Where all links lose over 2%, one stalled link gets a second to recover ([bug 194](bug-194-shared-loss-delayed-a-remedy.md)).
But all nodes with proven link faults go as soon as the first is due, and any stall counted as proven. One of 20 ms made the leader step down, and its successor took it out.

**The fix.** Under such loss, a node that is blamed for a single stalled link counts as proven only when its own wait is over. The test is unchanged, and `a_stall_beside_shared_loss` has a new row.

**What it does not do.** It removes one cause of several, and the overall rate shows no gain. Of 540 runs like that test's, 7 failed before both changes, and 7 others do now.
A healthy node went out in 3 and 4 of them, and the rest took up to 3.7 s. So any change of the messages still fails that test's 20 runs about one time in four. That is what is left of bugs 157 and 194.
