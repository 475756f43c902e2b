# Open: bug 131, under `routed`, a lone peer is not helped after a trial that was in vain

**How it shows.** One peer dies silently, and its rack [withdraws on trial](bug-93-routed-port-deaf-to-peers.md) in vain. Within 20 minutes a port of that rack begins to drop the packets of just one other peer,
while probes pass. That session ends, which it would not have without the death. `a_lone_peer_is_helped_although_a_dead_one_has_had_its_rack_tried` shows it.

By reading, two more limits can end a lone peer's session. It cannot have the last rack tried, nor a third rack within 20 minutes.

**Cause.** The second peer looks exactly like a second death, and a trial for each death would keep a healthy route flapping. The story `peers_that_die_one_by_one_have_a_rack_tried_once_and_a_fault_is_still_found` forbids that.

**What was tried.** A lone peer now gets its trial if it fell silent just as the rack came back. That mends the cases in which the same fault had brought the first trial about.
For any other, the cluster sees the same as after a second death, until it makes the trial. To tell them apart would take probes in the peer's name, which a fabric that filters sources drops.

**A second reader** read both stories, and ran neither. This page said that no rule passes both, which they do not show. The second peer has a hold time of 90 s in one and is silent for 25, and has 9 s in the other.
So a trial just before a hold timer runs out might pass both. But it would be made for every peer that really dies. What holds is that no rule both helps every lone peer and bounds the trials that deaths bring about.
The bound is our choice, and that rule was not tried.
