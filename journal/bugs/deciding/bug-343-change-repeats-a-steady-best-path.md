# Bug 343: a change of export rules had prompt clients sent best paths that never changed

**Who found it.** A tester of the promises under faults.

**How it showed.** Some group had `add_path.send = 2`, and a source kept changing losing paths. Each change of the export policy had clients without path ids sent a few routes that they held (`change_repeats_a_steady_best_path`).

**The cause.** The pass from one update group to another scans the table, and so knew nothing of what a peer holds of the entries that had changed since its last pass. In a transition any new decision counts as a change.

**The fix.** A pass over the whole table asks the history too, like a pass of changes (`export/overtaken.rs`). That also spares clients with ADD-PATH, and refreshes, their needless withdrawals.
A pass no longer distrusts the date of a best path after a change of group that left something out: an entry is left out only if that date is newer.

**The test.** `new_rules_repeat_nothing_of_the_entries_that_have_just_changed`.

**The cost.** The plan of such a pass keeps up to 131,072 changes, some 6 MB, within the budget for plans. A client that is further behind than that, or than the history, is served as before.
