# Bug 190: a joiner that missed being dropped ended its process

**How it showed.** In a test of two workers. The log dropped a joiner and named it again, twice, and the joiner saw only the last map, as after a snapshot. It failed at "copies hold all that commits", which ends a process.
It has not been seen in the simulator or on real processes.

**Cause.** A copy went on following for as long as the slot's epoch lasted. It rightly ignored the start of a copy whose time had passed, but took the batches behind that, which did not continue its own.

**Fix.** A node that the map names anew as a joiner follows nothing until it is started off for that time.

**Test.** `a_joiner_that_misses_being_dropped_takes_no_batch_until_it_is_started_off_again` in `node/src/sessions/slot/link_tests.rs` fails without the fix.

**Cost.** None.

**Wrong guess.** With a few hundred KB of routes to copy it did not show: the batch waited behind them for credit, and was thrown away at the next drop.

**A second reader** only read the fix, and looked for a joiner that now waits for ever. It is set back only when its entry in the map is new, and the owner's start names that very entry, so none was found.

**Another reader** saw the test fail without the fix, and let a joiner or a standby miss maps at random, with a part of a copy on its way (`a_copy_ends_whole_whichever_maps_its_node_misses`). That fails without the fix and passes with it.
