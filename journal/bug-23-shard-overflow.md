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
