# Bug 363: a change of import that came while shards were moving stopped their prefixes for seconds

**Who found it.** A tester of the core.

**How it showed.** With 2.4 million paths, a node was drained, and a change of import followed 0.1 s later. Up to 76 of 256 shards decided nothing for 2.5 to 6.2 s.

**The cause.** Since [every change has a cut](../../one-cut.md), a read that a change overtakes is void, as it may lack a session that the change has ended. Such shards then waited their turn among all the outdated ones, which are read one at a time.

**The fix.** Each is read again as soon as its first read is over, as in a takeover. The longest pause was then 1.1 s.

**The test** is `shards_whose_reads_a_change_has_overtaken_are_read_again_together`, and the case `change_halts_moved_shards`.

**The cost.** Those shards' reviews come together, and not one after another.

**Wrong guesses.** At first they were read together as often as it took. A tester then applied a change every 0.3 s, and each overtook that read, so 82 shards stood still for 13 s (`changes_keep_moved_shards_halted`). Now it is done once, and after that they take turns (`but_one_at_a_time_if_…`).
