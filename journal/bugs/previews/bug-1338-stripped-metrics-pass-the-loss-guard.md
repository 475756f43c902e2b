# Bug 1338: discarding the BGP-LS attribute passed the loss guard

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** A customer went from 500 routes to none.

**The cause.** The fix of [bug 1271](bug-1271-filtered-topology-passes-the-loss-guard.md) counted only routes that come or go.

**The fix.** It compares the best path's BGP-LS attribute too.

**The test.** `stripped_metrics_pass_the_loss_guard.py`.

**The cost.** None.
