# Bug 1018: the stale routes of a peer that a change resets were not counted as lost

**Who found it.** A tester of previews and answers.

**How it showed.** A family was added while the upstream was away. `diff` said "No route changes", and a client lost 1,000 of 1,000.

**The cause.** Every peer that is reset counted as back with its routes.

**The fix.** As for [bug 1016](bug-1016-narrower-add-path-passes-the-loss-guard.md): a peer returns only by an OPEN that is accepted, and one that is away has none.

**The tests.** `a_reset_ends_the_stale_routes_of_a_peer_that_is_away`, in the API's tests of the loss guard, fails without the fix. The case is `reset_of_an_absent_peer_passes_the_loss_guard.py`.

**The cost.** None.
