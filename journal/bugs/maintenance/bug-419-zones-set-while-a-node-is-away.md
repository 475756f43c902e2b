# Bug 419: zones that are set while a node is drained pass the check, and `undrain` then has a feed closed

**Who found it.** A tester of the fix for [bug 385](../memory/bug-385-zones-close-idle-feeds.md).

**How it showed.** Of nine nodes, at most 40% full of long attributes, one is drained and put in a zone of its own. After `undrain` it gets a copy of every session, and an idle feed is closed. At 36% it fits.

Another tester added a zone of three nodes in one change. The first of them to start got a copy of every session, and four idle feeds were closed.

**The cause.** The forecast for a change of zones counted only the nodes that work now, and `undrain` had none. That for an addition took all new nodes to start together.

**The fix.** The forecast is also asked what happens when nodes begin to work (`check_arrivals`): the one that is undrained, and after a change of zones those that are new or down, all together and each as the first.
It refuses only if some node would lack room once the work has come to rest, and be fuller than any is now. So a node that relieves the others can always come back.
`undrain --force` overrides that. `apply --force` is about unseen changes and is often given from habit, so it does not. Starting a whole zone at once did no harm in our runs, and `apply --start-together` still allows it.

The node that takes the command asks this, and not the log. Nodes of an earlier release with the same protocol would otherwise apply an entry that the others refuse.

**The test.** `any_node_of_a_new_zone_may_be_the_first_to_start` and the three after it in `tests/faults/forecasts.rs`, and the cases `zones_set_while_a_node_is_away` and `new_zone_starts_one_by_one`.

**The cost.** A node that is down is taken to have the least room of any, so a larger machine can be refused.

**What is left.** Two commands at the same moment are each judged without the other. `config diff` does not foretell the refusal, and a rollback is not judged.
A zone that loses all nodes but one, or whose nodes return one by one after a fault, gets a copy of every session on that one, as no command is there to refuse.

**Wrong guesses.** Our first refusal advised adding the nodes to the old zones, and giving them their own later. That second step moves nearly all work, and was refused too.

## A zone that loses all nodes but one

**How it showed.** Of nine nodes in three zones, at most 38% full, two of one zone die. The third got a copy of every session, and 15 of 48 idle feeds were closed (`zone_down_to_one_node.py`).

**Cause.** Each slot's third copy was sought in the third zone, however few nodes that had left.

**Fix.** It is no longer sought in a zone in which fewer than half of the nodes work (`layout.rs`). Such a node stands by for its neighbours in the ring. The first standby is always in another zone than the owner,
so every session still outlasts the loss of any one zone. In that case the node now ends at 44%, and nobody is closed. A new third zone can also start one node at a time, and is no longer refused.

**Test.** `the_last_node_of_a_third_zone_holds_only_its_share_and_each_slot_is_in_two_zones`, and that case.

**Cost.** Meanwhile some sessions have their three copies in two zones. Slots move once more when the zone gets its half back. All nodes must place alike, so this is part of protocol 17.

**A limit.** With only two zones, every session needs a copy in each to outlast the loss of the other. So the last node of either has them all, and must have the memory.
