# Bug 90: a drained survivor stopped a recovery half-way

**How it showed.** `cluster recover` founded a cluster and then could not remove the dead nodes (`recover_before_confirm drained`). It came with the fix of bug 68.

**Cause.** The new generation inherited the drain, so the removal was refused as unsafe.

**Fix.** The removal is forced, as the command is. [Bug 88](bug-88-recover-half-way.md) was mended with it, and its file has the runs and the cost.

**Test.** That case, which `make test` runs.

**A second reader** added a test without real processes, which [bug 88](bug-88-recover-half-way.md) names, and saw it fail with a removal that is not forced.
