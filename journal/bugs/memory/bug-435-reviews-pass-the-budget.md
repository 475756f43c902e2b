# Bug 435: one change of export policy took nodes past their budget, if many slow clients waited for End-of-RIB

**Who found it.** A tester of the core. The fix of [bug 373](../restart/bug-373-end-of-rib-follows-old-rules.md) caused it.

**How it showed.** 480 clients were in a closing pass when a change edited 64,000 routes. Every node went from 80 MiB to 275 of its 256 (`reviews_pass_the_budget`).

**The cause.** Each session had its own list of the routes that its marker awaits. Nothing counted those lists, or the reviews' own.

**The fix.** All of them share one budget of 24 MiB, which is cut like the rest of export's, and count as export's memory. A review gives up its longest list if that has no room.
A session that gets no list begins its closing pass again, as it does for a list that is too long.

**The test.** `what_all_markers_await_stays_within_its_budget_and_is_given_back`.

**The cost.** Such a session's marker is later by one closing pass, and that counts as one of its eight changes. Stalled clients can keep the room until their send hold time ends. No format changes.
