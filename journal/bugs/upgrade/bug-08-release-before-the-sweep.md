# Bug 8: a quarantine that ended before its sweep left stale routes

**How it showed.** A peer replaced its path by one that made export panic, and was released at once, by a command or to make room for others. Clients kept the
path that had been replaced (`testing/cases/early_release.py`, `quarantine_overflows.py`).

**Cause.** Export leaves out a row that has a quarantined path, and the cursor passes it, as the shard is sure to choose again. After a release it is not.

**Fix.** The quarantine counts its releases. A cursor remembers the oldest index that was withheld from it, with that count. After a release, its next pass
sends again all that has changed since, and assumes nothing about what the peer holds of that. If the bug is still there, the path is quarantined again.

**Wrong guesses.** Having the shard propose the decision again fails if the shard moves, and the history would then say that the peer has it already. Having the cursor
wait at the row lets one peer stop a whole group. Sending again only the indexes that were withheld misses a route that was replaced and came back.

**Test.** `a_route_that_is_released_before_its_shard_has_chosen_again_is_tried_again`, and `a_sound_route_that_was_withheld_is_sent_after_the_release_by_any_node`.

**Cost.** A release can cost the peers that were concerned as much as a route refresh, and needless withdrawals. The cursor and the quarantine have new fields, which changes the protocol.

**A second reader** reran both cases, read how a release wakes idle sessions, and meets cached parcels and deferred withdrawals, and found no hole. A cursor forgets what was withheld as it follows a release, so a later one costs it nothing unless something is withheld again.
