# Bug 1510: a restarting client's End-of-RIB outran the table

**Who found it.** A tester of the fix of bug 1348.

**How it showed.** The client returned over 20 s after another, and got End-of-RIB with 28,101 of 200,000 routes.

**The cause.** It was let go as soon as the source's End-of-RIB was parsed, by a vote from before the source was back.

**The fix.** The first vote counts only for the tables that had ended by then. A later one waits for the second.

**The test.** `a_table_that_ends_after_the_first_vote_lets_no_peer_go_before_the_second`, and the case `excused_client_outruns_the_table`.

**The cost.** If such a client is a source too, it waits up to 19 s longer, and the others' End-of-RIB does not wait for its table.

**What was left** became [bug 1580](bug-1580-restarting-client-outruns-a-table.md).
