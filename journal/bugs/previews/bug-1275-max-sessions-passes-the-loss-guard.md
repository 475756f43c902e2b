# Bug 1275: the preview counted on peers that `max_sessions` kept out

**Who found it.** A tester of the operator's tools.

**How it showed.** "No route changes", and a client lost 200 of 300 routes.

**The cause.** Each peer's return was judged alone.

**The fix.** A reset in a range with more sessions than its limit cannot be previewed, as nobody knows who will be first.

**The test.** `bug_1275_a_reset_in_a_full_range_cannot_be_previewed`, and `max_sessions_passes_the_loss_guard.py`.

**The cost.** None.
