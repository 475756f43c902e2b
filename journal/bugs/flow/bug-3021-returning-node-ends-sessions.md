# Bug 3021: a node that returned behind a narrow link ended sessions

**Mended.**

**Found** by a tester on separate machines. A node with a link of 100 or 200 Mbit/s restarted while 1,200 clients got their tables, and up to 66 hold timers expired, also on healthy nodes.

**Causes.** The tester traced two. Old owners made commits wait for the joiner without sending it chunks ahead, and the new owner served nobody until its tail had crossed again with all its chunks.
Reading showed three more on the same path. A joiner that fell 8 MiB behind was waited for at once. The slices of passes went into the journal for every replica while a slot had a joiner.
And a joiner's orders took their turns among the copies of up to 64 slots, also once commits waited for them.

**Fix.** Commits wait for a joiner only when no order for it names a chunk that it lacks, and one that falls too far behind is dropped. A new owner cuts its tail to what all standbys hold. [The design](../../chunks-ahead.md).

**Tests.** `returning_node_ends_sessions.py`, and the search in the simulator's `narrow_links.rs`.

**Cost.** Half a round trip at a takeover, and one for each copy.
