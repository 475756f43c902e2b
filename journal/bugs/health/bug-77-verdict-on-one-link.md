# Bug 77: a healthy node was taken out for the leader's fault

**How it showed.** The leader of seven received no large packet. One follower's journal stalled first, and that follower was taken out.

**The cause.** The first stall leaves the other links nothing large to carry. So the detector saw one faulty link, and of its two ends it spares the leader.

**The fix.** That of [bug 31](bug-31-sick-zone.md): at the first doubt all links are probed at full size, and the leader's then all show late.

**The test.** `zones::a_leader_that_receives_no_large_packet_is_the_only_one_to_go`, in the cluster's tests. The old code takes the follower out.

**Cost.** Nothing beyond that fix's.

**A second reader** kept large packets from the leader's zone on virtual time, on 5 to 16 nodes. No healthy node was taken out.
