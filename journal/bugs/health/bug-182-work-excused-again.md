# Bug 182: work that came and went excused ever more growth

**How it showed.** By reading, and then in the tests of the blame. A node stayed over three quarters full while it took on another's work and gave it back, ten times. A peer then took routes to 136% of their share
before it was closed (I9). No run on real processes has shown it.

**Cause.** What new slots and shards brought of a peer's routes was added to the size from which its growth counts. Nothing was taken off when they left, so each drain or death of another node added to it again.

**Fix.** New work is added to what the peer has on this node at the time, if that is less. So the excused size never passes the most that the node has really held for the peer.

**Test.** `work_that_comes_and_goes_lets_no_peer_grow_past_the_budget` fails without it.

**Cost.** If new work arrives while a peer has withdrawn some routes, up to that work's size counts as growth when they return.

**A second reader** saw the test fail without the fix, and found a way round it. A peer that filled the room of the departed work each time was excused each time, without bound.
Now a census says when the node holds fewer slots or shards, and what a peer's routes then fall by is taken off what it was excused. `a_peer_cannot_fill_the_room_of_work_that_has_left_time_after_time` fails without this.
No more is taken off than was given, which `a_feed_may_load_again_after_a_reset_just_as_work_left` checks. It costs a count of slots and of shards at each review.

**A third reader** tested how a census learns of that. Slots leave the count together with their routes. But a shard's paths are freed over many steps, and all that were freed after the first census stayed excused.
Now shards count as leaving until their last path is freed (`shards_count_as_given_up_until_their_last_path_is_freed`, which fails without this). Those that are only read again must not, or a change of import rules would take back what a feed was given.

A further reader saw that test fail without this, and found no harm in it.

**Not covered.** Work that was there when the count began still excuses its size once after it has left. Work that leaves in the very census in which more arrives is set off against that.
