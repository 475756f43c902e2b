# Bug 1331: partial costs passed the loss guard

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** A wrong `track` was said to change nothing, and took all routes once the last producer was back.

**The cause.** The preview used the partial costs of [bug 1250](../igp/bug-1250-late-producer-withdraws-routes.md).

**The fix.** A change of `[igp]` cannot be previewed while they are partial.

**The test.** `partial_costs_pass_the_loss_guard.py`.

**The cost.** None.
