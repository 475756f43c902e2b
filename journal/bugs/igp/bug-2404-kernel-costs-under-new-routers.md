# Bug 2404: a change from `igp.kernel_table` to `routers` could give a named location the kernel's costs

**Who found it.** A tester of the kernel's costs.

**How it showed.** In about one change of ten, the location's client briefly got an exit that neither configuration chose.

**The cause.** The task that reads the kernel is ended up to 50 ms after the change. A round in between committed its one column of costs under the new configuration's names, and so let the shards go on.

**The fix.** Either learner commits nothing under a configuration that asks for the other.

**The test.** `kernel_table_gives_a_wrong_exit.py switch`.

**The cost.** None.
