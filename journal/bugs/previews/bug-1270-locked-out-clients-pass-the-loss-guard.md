# Bug 1270: clients that could not return passed the loss guard

**Who found it.** A tester of the operator's tools.

**How it showed.** `apply` said "No route changes" of `families` that no client offered, and all lost their tables.

**The cause.** The fix of bug 1014 left a departing peer out of the audiences. 0.2.0 refused this form.

**The fix.** Only a removed or disabled peer is left out. Any other counts as a session with no family.

**The test.** `bug_1270_a_client_that_cannot_return_loses_what_it_is_sent`, and `locked_out_clients_pass_the_loss_guard.py`.

**The cost.** Changing a peer's AS or families ahead of the router needs `--allow-loss`.
