# Bug 1402: missing costs pass the loss guard

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** Before any producer had sent its table, a wrong `track` was said to change nothing. It took all routes later.

**The cause.** Without costs every next hop counts as reachable.

**The fix.** That of bug 1399 covers a cold start, but not a cluster that has never had costs.

**The test.** `missing_costs_pass_the_loss_guard.py`, which is expected to fail.
