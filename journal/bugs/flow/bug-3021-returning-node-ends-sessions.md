# Bug 3021: a node that returned behind a narrow link ended sessions

**Mended.**

**Found** by a tester on separate machines. A node with a link of 100 or 200 Mbit/s restarted while 1,200 clients got their tables, and up to 66 hold timers expired, also on healthy nodes.

**Causes.** The tester traced two. Old owners made commits wait for the joiner without sending it chunks ahead, and the new owner served nobody until its tail had crossed again with all its chunks.
Reading showed three more on the same path. A joiner that fell 8 MiB behind was waited for at once. The slices of passes went into the journal for every replica while a slot had a joiner.
And a joiner's orders took their turns among the copies of up to 64 slots, also once commits waited for them.

**Fix.** Commits wait for a joiner only when no order for it names a chunk that it lacks, and one that falls too far behind is dropped. A new owner cuts its tail to what all standbys hold. [The design](../../chunks-ahead.md).

**Tests.** `returning_node_ends_sessions.py` passed three times of three: twice at 100 Mbit/s, where the tables outlast the run, and once at 200, with a longest silence of 1.25 s.
The search in the simulator's `narrow_links.rs` fails if a joiner is sent no chunks ahead, and if a new owner sends its whole tail.

**The waits of 5 to 7 s** that the tester could not explain are gone. A build that logs waits saw no commit take over 0.7 s at 100 Mbit/s, and no takeover over 0.25 s.
Which change ended them was not established. Forgotten chunks ([bug 3020](bug-3020-forgotten-chunks.md)) and the slices of passes both fit.

**Cost.** Half a round trip at a takeover, and one for each copy.
