# Bug 151: a session that ended during its replay voided no withdraw barrier

**How it showed.** In a unit test of a slot's new owner, which told the shards nothing of a path that had been acknowledged. The gap that can follow was worked out, and not seen on real processes.

**Cause.** A new owner replays input without feeding it, so a path can come and go unseen. It therefore ends its refeed with `Merged`, which has running barriers begin again (I8). It decided that at the end of the replay, by asking
the sessions that it still had. One that was reset behind its last UPDATE is gone by then. A barrier could so finish with a third peer's answer from before that reset, while that peer's path was on its way,
and clients lost for a moment a prefix that always had a path.

**Fix.** The owner notes it as soon as a session has replayed a route.

**Test.** `a_session_that_ends_during_its_replay_voids_the_running_barriers`. It fails without the fix.

**Cost.** One more barrier in such a takeover. No format changes.

**A second reader** saw the test fail without the fix. By reading, no peer can hold a barrier off with it: `Merged` is said once for each takeover, and no session replays after that. A session that we end before its input has been
parsed at all, in a replay or at any other time, was not covered. That is [bug 160](bug-160-cut-off-with-unparsed-input.md).
