# Bug 137: a shard's new owner withdrew a route one barrier too early

**How it showed.** The model of the decision, which draws new cases in each run, failed once in `make test` with "withdrawn too early". It was not seen on real processes.

**Cause.** A shard has just changed its owner, and a route waits for a withdraw barrier. While that runs, another session brings a path and ends. The new owner's first review drops the paths of ended sessions
undecided, as the fix of [bug 5](bug-05-leak-of-an-ended-peer.md) requires, but let the old barrier count. A third peer's path that was acknowledged before that session ended might not have arrived yet, so clients could see a gap (I8).

**Fix.** A waiting route that this review leaves without a path waits for a new barrier. A shard has one such review for each activation, so no peer can keep the wait going.

**Tests.** `a_new_owner_waits_again_if_a_session_brought_a_path_and_ended_during_the_barrier`. The model's case is kept with its other regressions.

**Cost.** One more barrier for such a route. No format changes.

**A second reader** read each place where a shard drops a path. One other leaves the old barrier standing: a held-back withdrawal that is released because its path has just been blamed for a bug. That path could not have been sent, so it was left.
The four models of the decision then passed 33,000 to 57,000 new cases each.

**Another second reader** saw the test fail without the fix, and read the review against held-back changes and against a key whose turn comes first. Nothing was found.
