# Bug 3000: many groups with the same marks make one step run for seconds

**Mended.**

**Who found it.** A tester of export.

**How it showed.** 600 clients each had a policy that accepts one range of communities, and 10,000 routes carried 16 of those. One step ran for 2 s, each node was taken out in turn, and all sessions ended in four runs of seven.

**The cause.** For each route the sieve looked up, listed and sorted 16 entries for every group, and counted 8 bytes for each group. The step was then halved and tried again, with no look at the turn's budget.

**The fix.** [Turns end by processor time](../../turns-by-time.md), and a step that was too long limits the rows of the next. The sieve also keeps one set of bits for each mark that many groups have.

**The tests.** `bug_3000_many_groups_have_the_same_marks` in `crates/rib/tests/long_turns.rs`, and `shared_marks_stall_export.py`.
