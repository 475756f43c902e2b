# Bug 334: an accepted AS-path filter let one peer end every session, and took nodes past their budget

**Who found it.** A tester of the fix of bug 246.

**How it showed.** A filter had 200 terms, each with fifty alternatives like `_A_.*_B_`. A peer sent 40 routes with 900 of the As. On export all twelve bystanders' hold timers expired, and on import nodes were taken out. With plain paths the nodes took 348 MiB of 256.

**The cause.** An expression without a table went to the `regex` crate's engine, and was reckoned as if its cache always hit. A peer can make it miss at every character. No budget counted the caches.

**The fix.** No search has a cache any more, and each is reckoned at its worst.

- Up to 64 alternatives that have no table together get one each. The filter of the case is now such.
- Sixteen expressions of a configuration may have a table of 4,096 rows however short they are, so that the usual `.{200,}` has one. Equal expressions are compiled once.
- Any other is searched by following its states, and a character is reckoned at all of them. Those of over 128 states may have 16,384 between them in a new policy.

**The test** is the case `general_search_takes_nodes_out`, with `alternatives_that_skip_ases_get_a_table_each`, `no_path_takes_more_steps_than_are_reckoned` and `a_search_keeps_no_memory_whatever_the_path`. `a_table_agrees_with_a_general_engine` now holds all three ways of searching against the `regex` crate.

Two tests asserted the false figure, that an expression without a table costs about as much as one with it, and now ask for its states. `an_interruption_frees_nothing_of_an_expressions_cache` went with the cache.

**The cost.** An expression without a table is slower on plain paths, and thousands of them lessen their peers' credit. A saved one with thousands of states is slow on the paths that keep those busy. What the index cannot rule out still adds up: that is [bug 47](../containment/bug-47-long-import-policy.md).
