# Bug 30: the nodes of a sick zone passed the lead to each other

**How it showed.** Six nodes in three zones. The leader's zone lost its large packets, and every session ended, though four nodes were healthy
(`zone_leaders_take_turns`, `sick_zone`).

**The cause.** The leader's last entries had reached only its own zone, so those two nodes had the longest logs. Stepping down barred a node for one
term, and barred its neighbour not at all. Each nominated the other.

**The fix.** Each heartbeat tells a follower whether the detector finds fault with its links. Such a node is *reluctant*, and so is one that has stepped
down in the last 30 s. It votes and nominates, but does not stand until there has been no leader for three times `dead_after_ms`, or 1 s at most.
The healthy nodes are a quorum, so the longest log among them wins without the zone's votes. It is a wait and not a bar, since a reluctant
node may be the only one that can win.

**The test.** `zones::a_zone_that_loses_large_packets_leaves_together_within_3_s`, in the cluster's tests, on 6 to 16 nodes. It fails on the old code, and
also if only the reluctance is taken out.

**Cost.** An election that only a reluctant node can win takes 0.48 s longer. A heartbeat and the reply to a pre-vote each have one more flag.

**A wrong guess.** Barring only the node that stepped down is not enough: each of its five neighbours, on 16 nodes, would have its turn first.

**A second reader** reran `zone_leaders_take_turns`, and broke zones at random as [bug 31](bug-31-sick-zone.md) tells. With large packets lost, the lead changed once at most. With heavy loss it changed up to twice.
