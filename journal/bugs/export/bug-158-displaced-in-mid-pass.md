# Bug 158: a sound route that a quarantined path displaced in mid-pass was never sent

**How it showed.** A second reader of [bug 139](../containment/bug-139-filter-during-a-quarantine.md) found it by reading, and then in a unit test. A client is inside a pass of several chunks, such as its first table. A route that it has yet to be sent
is displaced by a path that is then quarantined. The pass ends, and the shard chooses the sound route again. The client is not sent it, and counts as up to date, until it changes or something is released. It has not shown on real processes.

**Cause.** An entry that is newer than its pass is left to the next, and the encoder notes that in the cursor. But a row with a quarantined path never reaches the encoder.
If nothing else was left out, the next pass believed the history, which says that the client holds the sound route.

**Fix.** A withheld row that is newer than its pass counts as left out.

**Test.** `a_route_that_is_displaced_by_a_quarantined_path_before_its_turn_is_sent_when_it_is_back`, in `rib/src/export/tests/bugs.rs`.
A throwaway model of export with short runs, in half of which nothing is released, ended with a wrong table in 16 of 9,775 seeds. With this fix and [bug 159](../containment/bug-159-cached-pass-before-a-release.md)'s, none of 20,629 did.

**Cost.** Such a client's next pass may repeat routes, and its End-of-RIB waits for that pass, as after any change in mid-pass. No format changes.

**Wrong guess.** That long runs of the model would show it. They passed 1,577 seeds with the bug in place, probably as later changes mend the damage.

**A second reader** tried to make the fix hold End-of-RIB off, or repeat passes, for ever, and could not. A row counts as left out only while it is newer than its pass, and the next pass ends no earlier.
A quarantined path that keeps flapping does hold End-of-RIB off, as any flapping route does, until the closing pass that is asked for after 5 s: `a_quarantined_path_that_keeps_flapping_holds_end_of_rib_off_only_until_it_is_hastened`.
The model is now a test with fixed seeds, `rib/src/export/tests/model/quarantine.rs`. It checks that clients come to rest while a quarantine lasts, and their tables at the end, but not at an end marker.
Of 6,000 seeds none fails, and 41 do with this fix undone, the first of them seed 79. The scenario `poison` passed once on real processes, but it quarantines nothing, and so shows only that ordinary export is unharmed.
