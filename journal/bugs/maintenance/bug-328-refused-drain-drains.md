# Bug 328: A `node drain` that fails for lack of `--force` drains the node all the same

**Who found it.** A tester of the operator's tools.

**How it showed.** Seven nodes. The three that hold a session are paused. `node drain` of one with a last copy, not forced. The three come back.
Status 1: "... try again once it is back". Yet the node returns `drained`, which is saved, and nothing has said so.

**The cause.** The command looked for last copies only after the log had made the drain.

**The fix.** The log refuses it. If a failure comes between the entry and the end of the command, the error says that the node stays drained.

**The test.** `a_drain_that_is_refused_for_a_last_copy_is_not_made`, and the case `refused_drain_drains`. The API's test of such a node now expects the refusal, and then forces the drain to check what it did before.

**The cost.** None.
