# Bug 87: a takeover around a closing pass repeated announcements

**How it showed.** A client that is slower than the churn gets [a closing pass](../../end-of-rib.md) before its End-of-RIB. If its session moved during that pass or the next, routes that the closing pass had sent early
were announced again, unchanged. With 20,000 prefixes and two clients, a crash just after End-of-RIB repeated 6,028. The stream was unbroken and the table was right.

**Cause.** The list of those routes was the owner's own, and did not move with the session (I16).

**Fix.** The list is journalled, in the batch that has the output. It holds a hash of each route's key and index, with the salt of the node that made it. Export begins from the session's list
after a takeover, and also after an offer was turned down or the Loc-RIB was replaced. The copies drop it when the cursor has left the next pass.

**Tests.** `a_takeover_repeats_nothing_that_a_closing_pass_has_sent`, in `rib/src/export/tests/mod.rs`, failed before the fix, and `a_session_that_moves_after_every_chunk_is_sent_no_more_than_one_that_stays` fails without the list. The model test now moves sessions both with and without the list.
The case `closing_pass_repeats` shows it on real processes, and is the only test of the way through the journal.

**Cost.** The protocol changes: the journal has a new record, `SentEarly`. It takes 8 bytes for each such route on every copy. The owner's budget bounds that, at 1.3 million routes on a node, and a standby does not count it.
Beyond that budget routes are still repeated, with or without a takeover.

**A wrong guess.** That the cursor could say how far the log was when each chunk was encoded. A route that first changed after the pass was planned is older than that, and was never sent.
The next pass would leave it out, which is far worse than a repeat.

The needless withdrawals after a takeover have another cause: [bug 92](../deciding/bug-92-withdrawals-after-a-takeover.md).

**A second reader** looked by reading for a list that outlives its pass and leaves a route out, and found none. The case passed four times of four, and once on five nodes with withdrawals and one more crash before End-of-RIB.
A list that a new owner inherits is not counted either. It holds 8 bytes for each route at most, and goes with the next pass.
