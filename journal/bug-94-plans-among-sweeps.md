# Bug 94: a plan that began again and again took all the planning

**How it showed.** Only in a unit test, written while reading the fixes of bugs [12](bug-12-behind-under-attack.md) and
[22](bug-22-stalled-client-closes-source.md) side by side. One client is far behind, tombstones that it never needed are forgotten at every step or
every fifth, and a new client did not get its table in 3,000 steps.

**Cause.** A plan names entries by their offsets. So that of a client which is over 36 s behind begins again whenever a sweep has forgotten a tombstone. It then
looked like a new plan: it came first for the next slice of work, kept its place at the head of its group's excerpts, and counted for no memory, so that
another's whole plan was let in and dropped again at each step.

**Fix.** A plan that begins again keeps its last turn and its memory, and goes to the back of its group's excerpts (`rib/export/plan.rs`, `plans.rs`).

**Test.** `a_plan_that_begins_again_and_again_holds_up_no_other` in `rib/export/tests/bounds.rs`.

**Cost.** The client that is behind waits longer for its excerpts while others want some.

**Wrong guesses.** That the turn and the place were all. With half the budget the newcomer still stood still, because of the memory.

## Open: the client that is behind may itself get nowhere

A sweep begins every second while memory is short, and a plan needs a step for every 32,768 entries. If a node takes too few steps between two sweeps,
the plan is never ready until the churn ends or the sweeps do. `a_peer_that_is_far_behind_catches_up_however_often_tombstones_are_swept` is expected to fail.

It has not shown on real processes. Three clients stopped reading for about a minute, beside 100,000 routes and 10,000 new ones a second. All had caught up 4 s after
they read again, while the churn went on. We did not check that sweeps were under way then.

Nothing was built. Rarer sweeps keep more tombstones, which is bug 22. A plan could instead drop the items whose entries are vacant or were born after it, cell by cell as it
offers them.
