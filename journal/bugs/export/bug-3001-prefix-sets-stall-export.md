# Bug 3001: many groups with a prefix set each make turns of a second

**Mended.** It was new in 0.3.0.

**Who found it.** A tester of export.

**How it showed.** 600 clients each rejected 500 prefixes of their own, and 60,000 routes were announced again. Nodes were taken out in five runs of five, and sessions ended in two. The change took 27 to 48 s, where the release before needed 7 to 8 s.

**The cause.** A shared step looks each route up in the sets of up to 64 groups, several times, and counted 4 bytes for each. A step that was too long was halved and tried again, and so was each following one.

**The fix.** [Turns end by processor time](../../turns-by-time.md), and a step that was too long limits the rows of the next. Routes with one path are no longer classified before they are sorted, as nothing came of that. The change took 8.5 s, and 9.5 to 13.6 s in three runs beside a compiler.

**A wrong guess.** We expected to have to keep such groups from sharing. That was not needed.

**The tests.** `bug_3001_many_groups_have_a_prefix_set_each` in `crates/rib/tests/long_turns.rs`, and `prefix_filters_stall_export.py`.
