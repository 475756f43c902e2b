# Bug 357: one old disk outranked four good ones, once a cluster had begun again from its file

**Who found it.** A tester of the operator's tools.

**How it showed.** Four disks of five had once been lost, and the cluster put right. After a later loss of power one node came back with a backup from before that. Its configuration came into force, and a disabled peer got a session.

**The cause.** Founders took the highest stamp, but stamps rank only the records of one history. A first start counts from 1, and so does a bench.

**The fix.** No one disk decides which cluster this is (`safety/strangers.rs`). A lineage now names every established generation. A node without a leader tells where its own disk's lineage ends, and the last point of its history that half
of the listed disks have: its *anchor*. Within one history no later record lacks such a point, as its founders would have seen one of those disks.

- A node whose record lacks an anchor, and has fewer disks behind it than against it, gives up its rank. It is then the one empty disk that a founding allows, and its record is kept and shown as for [bug 213](bug-213-survivor-is-overwritten.md).
- While a record rests on one disk, and disks of another history have not heard enough of their own list, nobody learns it or founds on it.
- A node with a foreign list may link with too few to find out. It answers whether it lacks the others' anchor, and they pass over one such node.
- A lineage with a gap, from an earlier release or after 256 entries, yields only to a majority.

**The test.** `faults/strangers.rs`, `one_disk_from_before_a_fresh_start_…`, and the cases `one_old_disk_outranks_all` and `tried_spare_outranks_the_cluster`. The [model of histories](../../cluster-identity.md) has
fresh starts, restores and foreign disks. With stamps alone it finds this bug and [375](bug-375-disbelieved-disk-keeps-all-down.md) in three steps. Beside it, random stories of saves that some disks miss show that no confirmed change is set aside.
The liar of `removed_node_holds_nobody` says the new fields of a standing too.

**The cost.** `Hello`, `Standing` and `Challenge` have more fields. The disk's format is the same. If new machines have founded without a lone survivor, and then the power fails, the survivor's record is now kept and shown, where it might have won by its stamp.

**What is left.** Where one disk stands against one, nothing tells which is foreign, and the stamp decides. That is so in a cluster of two, or with two survivors.
Bugs [412](../access/bug-412-sound-node-learns-a-strangers-record.md) and [413](bug-413-one-disk-still-outranks-several.md) have what else is left. The loser is kept and shown. A cluster of two stays down if one disk has a higher stamp and a longer list, as it may be all that runs of that larger cluster. Disks that all lack a lineage are ranked as before.

**Wrong guesses.** We made a generation's number at least the time of day. But the disk of a spare that had been tried later then outranked a long-running cluster, so no order of stamps is right for both.
At first a node could learn the record of a foreign cluster of two before it had heard anybody else, which the model found. And a spare that took the members for guests was linked but deaf, and kept them down.
Random orders of booting showed that a founder which refused the first state for its secret still answered heartbeats, and so kept a leader in office that could not commit. It now starts afresh after 6 s.
See also bugs [408](bug-408-spare-captures-a-restarted-node.md) and [409](bug-409-way-back-and-old-disk-keep-all-down.md).
