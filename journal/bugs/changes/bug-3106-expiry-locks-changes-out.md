# Bug 3106: with a large configuration, expiries had most commands refused

**Mended.** A tester of daily operations found it.

**How it showed.** Beside 5,000 peers, a program added two short blackholes a second. Of 86 commands 57 were refused, and a route stayed 51 s too long.

**The cause.** A node holds one large text for the log, and bars any other for 10 s. Only edits took the leader's turn, so an expiry's text crossed an edit's, and retries kept the nodes' bars out of step.

**The fix.** Files, rollbacks and expiries [take the turn too](../../turns-of-writers.md). A node catches up with the log before it says that another change is under way. `--for` counts from the command's turn.

**The tests.** `control/src/writers.rs` has the order, and the case `expiry_locks_changes_out` shows the bug.

**The cost.** An expiry waits for the change that is under way.
