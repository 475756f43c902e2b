# Bug 1277: pinned gateways barred a hand-over to other racks

**Who found it.** A tester of the operator's tools.

**How it showed.** `upgrade run` failed with "this is not a gateway".

**The cause.** The new nodes were joined to the old `[steering]`, whose pins then named no gateway. Earlier versions in the history became invalid in the same way.

**The fix.** Such pins are dropped from every version, and replaced by the new cluster's own. A configuration that loses no pin gains none, because 0.2.0 would refuse to take it back.

**The tests.** `the_pins_of_the_old_nodes_gateways_give_way_to_ours` fails without the fix. The case is `pinned_gateways_bar_the_hand_over.py`.

**The cost.** 0.2.0 still has the bug, so the replaced pins must be deleted before going back to it.
