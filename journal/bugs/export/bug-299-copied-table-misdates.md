# Bugs 299 and 300: after a restart, a client was sent best paths again

**Who found it.** Two testers, of export and of whole histories.

**How it showed.** Where decisions have runners-up, a client whose session came to a restarted node was sent best paths that had never changed, up to its whole table
(`restart_repeats_table`, `restart_repeats_best_paths`, `restart_repeats_small_backlog`).

**The cause.** A table that was being copied forgot since when each location had had its best path, if the entry changed meanwhile (300). As nodes could then disagree, a cursor that such a table had served
trusted none of these dates (299).

**The fix.** The dates depend on the log alone (`loc_rib/since.rs`). A copy's donor has all that the newcomer skipped, so what the log brings can be compared with what the copy brings, whichever comes first.
The distrust is deleted.

**The test.** `a_table_that_changed_while_it_was_copied_loses_and_repeats_nothing`, which replaces a test that asked only that nothing be lost. The model of export compares the dates of its two nodes.

**The cost.** During a copy, some 24 bytes for each route that the log brings first. A piece of a copy has one index less (protocol 7).
