# Bug 1402: missing costs passed the loss guard

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** Before any producer had sent its table, a wrong `track` was said to change nothing. It took all routes later.

**The cause.** Without costs every next hop counts as reachable. The fix of bug 1399 covered only a cold start.

**The fix.** While there are no costs, a change cannot be previewed if it adds a range to `track`, or changes an import policy that sets a tracked next hop. To refuse every change, as after a cold start, would also bar the one that adds the first producer.

**The test.** `bug_1402_newly_tracked_next_hops_cannot_be_previewed_without_costs`, and `missing_costs_pass_the_loss_guard.py`.

**The cost.** Those changes need `--allow-loss` until a table has come, unless no peer has sent routes.
