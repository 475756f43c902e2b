# Bug 362: during a change of import, a client that kept up was sent nothing for 5 s

**Who found it.** A tester of the fixes of changes.

**How it showed.** A feed connected during a long change of import, and the best path of its prefixes became a client's own. That client got no change of any prefix for 5 to 6 s (`change_freezes_a_prompt_client`).

**The cause.** Those decisions were provisional, so the client's withdrawals stayed deferred. After 5 s it stood still to settle them, and waited for a proof that could not come.

**The fix.** While a table has a provisional decision, no cursor waits to be settled, just as when the barrier stands still (`export/patience.rs`).

**The test.** `a_provisional_decision_holds_up_no_announcement`.

**The cost.** Until such shards have been read again, a slow client's deferred withdrawals are looked at only between its passes.
