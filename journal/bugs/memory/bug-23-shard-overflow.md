# Bug 23: one range reset every session

**How it showed.** While a client read nothing, 150 addresses in turn filled one shard. All nodes ran out of room together, and the cluster
started afresh (`shard_overflow`).

**Cause.** A closed range refuses only new addresses, and these had connected first. A table that missed a change gave itself up, to be copied from another
node, and there was none.

**Fix.** The attack's tombstones were never sent to the stalled client, so they are now [swept](bug-22-stalled-client-closes-source.md), and beyond
four million in a shard after 8 s. In the case the Loc-RIB stayed under six million entries. If a shard of a ready table is full all the same, it forgets its tombstones,
which ends only the sessions that need them. With 16 million live prefixes in it, every node leaves out the same new ones. Only a table that is not ready is still copied again.

**Test.** `a_shard_that_overflows_costs_its_tombstones_and_never_the_table`, in `rib/src/loc_rib/tests.rs`. Two older tests overflowed a ready
table and expected it to give up. One now expects it to serve on, and the other floods a table that is being copied.

**Cost.** That last resort is one step of some seconds, and ends every session of that family that is behind at all. No run has reached it.

**Wrong guess.** Closing the connected addresses sooner cannot bound this: each has sent its prefixes before the order reaches its slot.

**A second reader** read the last resort for nodes that differ in their tombstones, and found that all leave out the same routes. A route that is left out so stays missing until it changes. The case was not run again.

**The last resort is gone.** It went with the table of 0.1.0. The paged Loc-RIB of 0.2.0 has no limit for a shard, and no path on which it leaves a route out. Memory is bounded by closing the peers responsible.
`a_shard_takes_more_than_16_million_routes` in `rib/tests/huge_shard.rs` finds each of 17,039,360 routes in one shard. It is run by hand, as it takes a gigabyte.

## Long steps in a crowded shard

**How it showed.** The case passed three times, and then failed once on a busy machine: a node was taken out because its worker was stuck for 1.2 s,
while the shard held two to five million entries. The log does not say in which step.

**Cause.** Some steps took a whole shard at once. These were the longest, with five million entries in one shard, on a busy machine:

| Step | Before | After |
|---|---|---|
| forgetting the tombstones below the horizon | 947 ms | 24 ms |
| a batch that makes the hash index grow, at 3.7 million | 312 ms | 24 ms |
| packing, with two million entries left | 145 ms | 285 ms |
| one piece of a copy | 122 ms | 207 ms |
| a slice of the sweep | 9 ms | 12 ms |
| counting the crowd | 8 ms | 17 ms |

Each was measured once. The machine was busier the second time: the last three steps, which are unchanged, took up to twice as long.

**Fix.** Forgetting walks a shard in slices. Beyond 131,072 entries a shard's index is kept in 64 parts, of unequal sizes so that they do not all grow in the same batch.

**Tests.** `a_crowded_shard_forgets_a_slice_at_a_time_and_misses_nothing_that_changes_meanwhile` and `a_big_index_grows_a_little_at_a_time`. Both fail without the fix.
The unchanged case then passed four times of four. It had mostly passed before too, so that does not prove which step it was.

**Cost.** One more branch in each lookup. Packing a shard with such an index hashes its keys twice.

**Not covered.** Packing, a piece of a copy and the last resort above still take a whole shard in one step. At the case's sizes the first two stay well under the second after which
a worker is stuck. With eight million entries left in a shard, packing did not: that is [bug 114](../export/bug-114-packing-a-crowded-shard.md).

**A second reader** read the slices and the parts, for a walk that meets a sweep, packing or a new horizon, and found no hole.
