# Bug 236: End-of-RIB and the end of a refresh did not wait for the barrier

**Who found it.** Two testers, of export and of the barrier.

**How it showed.** A peer dropped, at the marker, prefixes that were being handed over behind a hidden backup (`marker_overtakes_barrier`, `end_of_refresh_drops_routes`).

**The cause.** A marker withdraws all that was not sent again, but only the end of a refresh waited for deferred withdrawals, and only after an exact pass. A first table deferred
nothing, and a closing pass skipped a hidden decision.

**The fix.** Both markers come from `TableCursor::conclude`, which waits for all that was deferred. A first table defers each hidden decision that has not passed under a path id that no peer
holds, so no withdrawal comes of it. A closing pass defers like any other, and is followed by [settling](bug-234-flapper-starves-slow-client.md).

**The test.** Every model of export now judges each marker as a withdrawal (`tests/world/judge.rs`); `end_of_rib_waits_for_a_hidden_decision_to_pass_and_withdraws_nothing`.
One older test asked the cursor whether it awaited a marker, and now asks whether it has had it.

**The cost.** End-of-RIB may come one barrier later, and waits for as long as the barrier stands still.
