# Bug 210: a hand-over behind a hidden backup withdrew the prefix

**Who found it.** The outside tester (issue 31, finding 1). It reproduced at c5913ee: `hand_over_behind_hidden_backup.py` lost 9 of 30 prefixes in its second round.

**How it showed.** With no fault, an eBGP peer lost prefixes for a moment while two clients handed them over, and a third had a backup with NO_EXPORT.

**The cause.** The shard stopped guarding a queued announcement when the barrier finished, which could be before its turn. Its withdrawal then erased it unseen, and the backup counted as having passed.

**The fix.** First the tester's one line. That left bugs 237 and 238, so the guarding has been replaced by [one quiet barrier](../../one-quiet-barrier.md).

**The test.** `a_path_that_goes_between_a_barriers_end_and_its_turn_keeps_the_backup_from_passing`, `an_announcement_is_not_erased_between_a_barriers_end_and_its_turn`, and the search in `select/tests/gaps`.

**The cost.** See that page.
