# Bug 114: a crowded shard was packed in one step

**How it showed.** We filled one shard with 16 million entries, withdrew just over half, and timed the table's steps, once each on a busy machine. A worker is stuck after a second.

| | before | after |
| --- | --- | --- |
| the longest batch, as the shard grows | 74 ms | 59 ms |
| the longest step of forgetting and packing | 1,281 ms | 79 ms |
| one piece of a copy | 549 ms, and 370 MB that nobody counted | 57 ms, and no new peak |

**Cause.** Packing built the shard's index anew. A piece began with a list of all the shard's keys. The [last resort](../memory/bug-23-shard-overflow.md) of a full shard forgot all its tombstones at once.

**Fix.** Packing moves a slice of entries at a time and mends the index as it goes, and then shrinks that part by part. A piece keeps only the lowest keys while it looks. The last resort forgets slices until there is room.

**Tests.** `a_crowded_shard_is_packed_a_slice_at_a_time_while_it_changes` and `a_full_shard_makes_room_a_slice_at_a_time`. No test guards the memory of a piece.
`a_shard_that_overflows_costs_its_tombstones_and_never_the_table` expected all tombstones to go at once, and now expects one slice.

**Cost.** All that forgetting and packing took 8 s in place of 4.8. Plans of big passes begin again after each slice of packing, so they wait for its end.

**Wrong guess.** That an entry moves once. Within a slice it can move twice, and the history then named the wrong one, which an older test showed.

**Not covered.** Each piece still looks at every entry of its shard, so copying such a shard takes minutes.

**A second reader** read the packing, the copy, the last resort and all that keeps offsets, and found nothing. `no_route_is_lost_or_comes_back_however_slices_and_changes_interleave` is new. It holds changes, slices, sweeps and pieces
in random order against a model, and checks which entry each change of the history names. It passed with 400 seeds, keeps 20, and fails if the wrong guess above is put back. It has no exporter.
The changed tooth `copy-without-tombstones` fails 6 of 300 seeds, which all pass without it. The times were not measured again.
