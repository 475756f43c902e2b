# Bug 238: two hidden paths that crossed on their way hid a plain one

**Who found it.** The search in `select/tests/gaps`.

**How it showed.** One hidden path went and another came. The shard heard of the second first, and an eBGP peer lost the prefix for 33 ms (`hidden_paths_cross.py`).

**The cause.** Export took a run of hidden decisions for a proof. The order in which two nodes' feeds arrive is not that of their ACKs, so the plain path in between was in none of them.

**The fix.** Only a route's present decision can have passed, and only after a barrier without input.

**The test.** `two_hidden_paths_that_cross_on_their_way_hide_nothing` and `deciding_every_change_in_the_order_of_arrival_leaves_no_gap`.

**The cost.** See [one quiet barrier](../../one-quiet-barrier.md#the-cost).
