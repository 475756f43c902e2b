# Bug 1589: a feed that restarted gracefully with the same table was closed for growth

**Who found it.** A tester of clients and connectors.

**How it showed.** One unicast feed filled 72% of route memory. It reset its connection, returned a second later with graceful restart, and sent the same table.
It got Cease 6/8 and a hold-down of 300 s. Without graceful restart it passed. 0.2.0 has it too.

**The cause.** A route's epoch is kept with its attribute set, in the Adj-RIB-In and in the shards. A set that comes again in a new epoch gets a second entry in the pool (crates/rib/src/pool.rs), which refers to the first for its bytes.
So the first stayed when its last route had gone. The same table took a ninth more, for good, and that was real memory, and charged to the peer.

**The fix.** When the routes of an UPDATE have been given their new entry, and the old one is kept for nothing else, the new one takes over the bytes (`Pool::inherit`). The old entry is free for the next set.
With origin validation, the set as received and the set as imported may both refer to one old entry, and are then handled together. The rules for closing peers are unchanged.

**The tests.** `a_table_that_is_sent_again_in_a_new_epoch_takes_no_more_room` and `nor_is_its_peer_charged_more_in_the_shards` fail without it. `items_that_inherit_their_bytes_are_found_and_charged_as_before` tries the pool at random.
In the case `gracefully_restarted_feed_is_closed_for_growth`, route memory is 72% full before and after.

**The cost.** One test of a tag for each attribute set that comes in, and two look-ups in the index for one that inherits. It was not timed.

**Wrong guesses.** The bytes were thought to be stored twice, and before that the routes. It was only the entries.

**What is left.** [Bug 1660](bug-1660-scattered-restart-counts-as-growth.md).
