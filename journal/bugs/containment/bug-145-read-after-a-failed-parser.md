# Bug 145: a session whose parser had failed was read as having no routes

**How it showed.** By reading, and then with two workers in a unit test. A [false alarm](bug-51-false-alarm-in-parsing.md) in the Adj-RIB-In costs the owner a session's routes, and it proposes to end that session.
Before that commits, a shard moves, and the owner dies. The standby parses without trouble and keeps the session, but the shard has none of its 50 routes, and nothing would ever bring them. No run on real processes has shown it.

**Cause.** The routes go at once, and the session's end only when it commits. In between, the owner answered the shard's read from the empty Adj-RIB-In. It would also give a joiner that as a whole copy,
whose record of the end a standby that had missed it could then replace.

**Fix.** A slot answers no read, and goes on with no copy, while it has such a session.

**Test.** `a_session_that_outlives_its_owners_parser_has_its_routes_in_a_shard_that_moved_meanwhile`, and `no_copy_is_made_of_a_session_that_has_lost_its_routes_until_its_end_has_committed`.
The second shows only that the copy was made, not the two takeovers that would have to follow.

**Cost.** That slot's reads and copies wait for one commit.

**Wrong guess.** That a new owner has the same hole. Its replay does not end before such a session's end has committed.

**A second reader** found a third listener. If the commit took over a second, and the owner had not itself seen a route arrive, the slot told the log that it had no routes, and decisions do not wait for such a slot when its copies are out of reach.
That now waits too: `no_slot_is_declared_to_have_no_routes_until_the_end_of_the_session_that_lost_them_has_committed`, which shows the declaration and not a lost route.
The rest was only read. Sweeps and checkpoints of the empty table are recorded behind the session's end, purging and freeing follow a commit, and that commit never waits for a paused copy.
One peer cannot prolong the wait, as it needs several commits to come back. Many peers of one slot that take turns at a real bug in the parser could.

**A second reader** of that change ran its test, and otherwise only read it, and found no hole: a slot lowers its declaration only when all its sessions are looked at, so the one without routes is seen.
They ran an owner that steps down before the end commits. It kept a copy without routes and told nobody, which is [bug 163](../health/bug-163-lost-copy-not-reported.md).
