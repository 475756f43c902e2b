# Bug 332: a minority began a table that was asked for after the cut

**Who found it.** A tester of the core.

**How it showed.** Three of seven nodes, with all copies of a client, were cut off. The client then asked for a refresh (`minority_answers_a_refresh`), or connected (`minority_sends_a_first_table`).
It was sent routes that the majority had since replaced.

**The cause.** Such a minority commits its journals until its lease ends, and a table needed nothing else.

**The fix.** A session that is owed a first table or a refresh asks export for nothing until its node has proven that it is in the majority (`sessions/proofs.rs`). It is the proof with which the API's answers begin,
and it must have begun after the session was established, asked for the refresh, or came to this owner. The sessions of a group share one proof.

**The test.** `a_first_table_and_a_refresh_wait_for_a_proof_that_began_after_them`, and the two cases. `many_requests_for_a_refresh_make_two_records` no longer looks at checkpoints, as the new test holds that rule.
The pairs of workers in the tests of memory and of links now answer proofs.

**The cost.** A table begins one or two round trips between nodes later, and waits for an election. A client's other changes wait with its refresh. The feed has one message fewer (protocol 9).

**Wrong guesses.** To hold a refresh for a checkpoint through every node's feed. That could not be used for first tables, as each would have waited for the slowest feed. It is gone.
