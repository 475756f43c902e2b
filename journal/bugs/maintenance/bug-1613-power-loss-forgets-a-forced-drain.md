# Bug 1613: a loss of power forgot that a drain was forced

**Who found it.** A tester of the operator's tools.

**How it showed.** After all nodes had restarted, a node that was drained with `--force` took work back as the last resort.

**The cause.** The record on disk had the drained nodes, but not which drains were forced.

**The fix.** The record ends with those. The file has the field only if there are any, so all other files are as before. Taking every saved drain for a forced one would have needed no field, but would end sessions that a last resort can keep.

**The test.** `a_loss_of_power_keeps_whether_a_drain_was_forced`, and the case `power_loss_forgets_that_a_drain_was_forced.py`.

**The cost.** One more field in the record, on disk and in protocol 18. An earlier release drops it when it saves.
