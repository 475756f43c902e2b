# Bug 92: a takeover repeated withdrawals while one was deferred

**How it showed.** ADD-PATH peers got needless withdrawals around a fault in 5 of 409 random runs. In `takeover_withdrawals` a feed withdraws some routes and hides others, while three nodes are killed in turn. Nine clients were sent 2,056
withdrawals of what they did not hold. Their tables were right.

**Cause.** The lists of deferred withdrawals did not move with a session. Its cursor said only since when one might be outstanding. The pass that found them again did not know what the peer held of anything that had
changed since, so it withdrew every route and path id that the peer was not to hold.

**Fix.** The lists are journalled, in the batch that has the output (`rib/export/deferred_lists.rs`). Each is encoded once as a chunk, which crosses a link once however many sessions name it. A session numbers its lists, and its
cursor has the range of those that are outstanding. A new owner takes them up only if it has exactly those. Otherwise it makes the old pass, so a missing list can cost repeats but no withdrawal.

**Tests.** In `rib/src/export/tests/deferred.rs`, `a_takeover_adds_no_withdrawal_to_those_that_were_deferred` and `sessions_that_move_at_every_turn_are_sent_the_same_withdrawals_as_those_that_stay` fail without the lists.
The first now gives the moved session what its copies have. `lists_that_are_not_all_there_are_not_trusted` and the model, which moves sessions with and without lists, look for stale routes. Only the case tests the way through the journal.

**Cost.** The protocol changes: a table's cursor has two more numbers, and the journal a new record, `Deferred`. A session that has over 1 MiB of lists, some 30,000 withdrawals, still drops them and makes the old pass, with or without a takeover.

**Wrong guess.** That every session would have to journal a whole shared list at each barrier. It only names it. To ask the history what the peer held was no way, as the cursor does not say which decision the peer last had.

**A second reader** read how the lists meet an offer that is turned down, a cursor that is not yet journalled, a joiner and a release from quarantine. Both tests fail without the lists.
The case passed, and so did 1,500 seeds of the model with barriers. Nothing came of it, but for [bug 133](../export/bug-133-deferred-across-a-gap.md), which is older.
