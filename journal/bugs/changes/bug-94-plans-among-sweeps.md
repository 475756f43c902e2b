# Bug 94: a plan that began again and again took all the planning

**How it showed.** Only in a unit test, written while reading the fixes of bugs [12](../flow/bug-12-behind-under-attack.md) and
[22](../memory/bug-22-stalled-client-closes-source.md) side by side. One client is far behind, tombstones that it never needed are forgotten at every step or
every fifth, and a new client did not get its table in 3,000 steps.

**Cause.** A plan names entries by their offsets. So that of a client which is over 36 s behind begins again whenever a sweep has forgotten a tombstone. It then
looked like a new plan: it came first for the next slice of work, kept its place at the head of its group's excerpts, and counted for no memory, so that
another's whole plan was let in and dropped again at each step.

**Fix.** A plan that begins again keeps its last turn and its memory, and goes to the back of its group's excerpts (`rib/export/plan.rs`, `plans.rs`).

**Test.** `a_plan_among_sweeps_holds_up_no_other` in `rib/export/tests/bounds.rs`.

**Cost.** The client that is behind waits longer for its excerpts while others want some.

**Wrong guesses.** That the turn and the place were all. With half the budget the newcomer still stood still, because of the memory.

## The client that is behind got nowhere itself

A sweep begins every second while memory is short, and a plan needs a step for every 32,768 entries. If a node took too few steps between two sweeps,
the plan was never ready until the churn ended. That has not shown on real processes.

**Fix.** A sweep no longer makes a plan begin again; only a packing does. Before the keys of a bucket are looked at, the plan drops its items whose entries are vacant, or were born after
the end of the pass (`rib/export/forgotten.rs`).

**Tests.** `a_peer_that_is_far_behind_catches_up_however_often_tombstones_are_swept` failed before. `a_plan_loses_no_route_when_others_take_the_offsets_of_its_tombstones`
leaves a stale route if the items are not dropped.

**Cost.** A bucket is gone through once more after each sweep, in one step however large it is. And the client that is behind now takes its equal share of the planning, so the first test
had to change. With a sweep at every step and a half or a third of the budget, the newcomer had finished in 3,000 steps only because the other got nothing. There the test now asks that the newcomer is no worse off than the other,
and that both are half through. Its other four cases are as they were.

**A second reader** read how a sweep meets a plan that is half made, crowded or an excerpt, and saw both new tests fail without their lines. The changed test took the weaker outcome in all six cases,
and now does so only in those two. There the newcomer has two thirds of its table after 3,000 steps, where it used to have all.
