# Bug 28: a range that crowded a shard had silent feeds closed

**How it showed.** Addresses of a range each put 65,536 prefixes in one shard while a client read nothing. A feed with 4,300 there was closed (`crowded_shard_share`).

**Cause.** Each address had a share that fell to nothing as the shard filled, and all above it were closed. Tombstones that a stalled client pinned counted too.

**Fix.** There is no share. Beyond a million entries, peers are closed until the others have no more than that: the largest of the largest entry of the largest group, as
for memory. Tombstones of over 36 s count against nobody.

**Tests.** `a_range_that_crowds_a_shard_pays_and_not_a_larger_feed`, and `a_crowded_shard_is_counted_by_peer_without_its_old_tombstones`, which replaces the test of the share.

**Cost.** One address may have a million entries in a shard, where it had half of that. A crowded shard is counted at least once a second.

**Wrong guess.** A floor under the share. Thousands of addresses can each stay below it, and a feed with more would be closed in their place.

**A second reader** ran the case once, which passed. By reading, attackers that each have a group of their own still go before any smaller feed. With fewer prefixes each than the feed, they are [bug 46](bug-46-same-range.md).
