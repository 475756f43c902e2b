# Bug 2425: `config rollback` undoes nothing once a route has expired

**How it showed.** A file was applied, and then a blackhole expired. `config rollback` succeeded with "No setting changes", and the file stayed in force.

**The cause.** The expiry was the last change. The version before it lost the expired route again on its way in.

**The fix.** A rollback looks past expiries. An expiry keeps the mark of a change that has timed out, so that no rollback brings that change back.

**The test.** `a_rollback_looks_past_expiries`.
