# Turns end by processor time

**The problem.** I10 says that every step is bounded. Export bounded its steps by counted bytes. The counts were up to a hundred times too low for some inputs, and the loops that retry after a cut never asked the budget.
A turn then took seconds, its node was taken out, and each next owner took the same turn (bugs [3000](bugs/export/bug-3000-shared-marks-stall-export.md), [3001](bugs/export/bug-3001-prefix-sets-stall-export.md), [3002](bugs/export/bug-3002-many-paths-stall-export.md), [2742](bugs/export/bug-2742-cuts-of-a-costly-step.md) and [2500](bugs/export/bug-2500-many-groups-make-a-long-turn.md)).

## The design

`guard::Deadline` is a moment in the thread's own processor time, so a starved thread makes as much progress in a turn as any other. The wall clock stands in for 250 µs after each reading, so asking seldom takes a system call.
The clock stands still in the simulator, where counted work still ends each step.

| what | processor time |
| --- | --- |
| a turn, after which no further sweep or step begins | 40 ms |
| applying the log, within that | 20 ms |
| the exporter's passes, and then its wants | what the turn has left, and at least 8 ms; either kind of work has two thirds of that |
| retries of a step that has been begun | until its kind of work has had 24 ms, or the turn 60 ms |
| one attempt to encode | 20 ms; 40 for a link of a chain, or a page for all views |

Every encoding of a pull passes `Steps::encode`, which refuses once the time is used up. Its callers already took a refusal for "wait".

An attempt that misses its deadline yields no bytes and no cut. It lowers its groups' *limit of rows* to a power of two, and later steps are cut by that before anything is encoded. A cut step that was short doubles the limit.
So a cut follows from the rows and the limit, and not from where the clock stood. But the limit does come from a measurement, and so two runs may cut differently.
I2 does not rest on that: only the owner encodes, its standbys are sent the bytes, and peers share a cut through the owner's cache. A peer's measured speed has always moved cuts too.

`stratus_longest_turn_seconds` shows each routing thread's longest turn, and one over 100 ms is logged with what took longest in it.

## Options that we rejected, on paper

- **Better counts alone.** Each of five bugs had another wrong count, and a prefix set's cost depends on the processor's cache.
- **Keep the rows that were done when the clock ran out.** That saves one attempt for each group, but every cut would lie where some clock stood, and shared steps have no order in which to keep a part.
- **Pause an encoder and resume it in the next turn.** It borrows the table, which changes between turns.
- **Split a crowded page by its bytes.** That helps only where each route has its own attributes, and only if they had them when the page filled. [Cutting by width](bugs/export/bug-3006-one-origin-makes-a-policy-change-crawl.md) needs neither.

## What the searches found

The search of every message now also runs with a clock that gains up to 2 ms at each reading (`tests/search/time.rs`). It found three ways in which our first draft never got on.

- The moves of all a peer's ranges go together, and a refusal between two ranges repeated the first for good. `moved_routes.rs` now keeps such a step from turn to turn.
- `one_step` took a refusal for "too long", which would have cost the order of withdrawals. Our first remedy waited for some turns and gave up, and then used each turn's time to try again. The step now spans turns.
- With no cache at all, a cut that was found in one turn is lost before the next. A real node always has megabytes of it, so that search has some too.

`crates/rib/tests/long_turns.rs` draws groups, terms, sets, communities, paths, origins and families, and runs them at the real sizes against the real clock. It showed groups that each threw away 2 ms on a shared step that could not fit, so any such failure now lowers the limit.
Its first 120 shapes pass, and their longest turn took 68 ms. Before the fix the first twelve passed too, and 11 of the next 48 failed, so the test runs 24.

## The cost

It was not measured at full size. These are runs of `many-policies --nodes 3 --threads 2 --clients 300 --prefixes 300000` on four cores, which its burst overloads. All passed.

| program | load, s | burst's p99, s | burst's processor time, s |
| --- | --- | --- | --- |
| 1a59e251, as released | 2.4 to 2.5 | 0.5, 0.6, 1.5 | 30 to 33 |
| a program from just before this change, without LTO | 2.4, 2.5, 3.3 | 4.4, 5.3, 6.9 | 39 to 43 |
| with it, without LTO, five runs | 2.3 to 3.9 | 4.4 to 6.4 | 40 to 42 |
| the same, with its clock stopped | 2.4, 3.0 | 5.2, 5.7 | 39, 43 |

We first took the gap to the release for this change's cost. The other rows show that it is not. It is most likely the quicker build's, but a release build was not tried.

## What is left

- The goal of 10 ms is not reached. A busy turn takes about 40 ms, as groups share a step only within one turn.
- One route is never divided.
- Outside export, only applying the log and the sweeps of a turn ask the deadline. The other stages go by counts.
- While moves come faster than a node can withdraw them, a second family's backlog waits.
