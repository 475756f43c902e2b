# Bug 1402: missing costs passed the loss guard

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** As bug 1331, before any producer was back.

**The cause.** Without costs, none were partial.

**The fix.** That of bug 1399.

**The test.** `missing_costs_pass_the_loss_guard.py`.

**The cost.** The same.
