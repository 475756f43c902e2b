# Bug 68: a drain was forgotten when all nodes restarted

**How it showed.** A drained node had work again after a loss of power (`drain_forgotten`).

**Cause.** The drain was only in the log, which is in memory.

**Fix.** The record on disk names the drained nodes. `drain` and `undrain` try the disks first, and return once a majority has saved the change, as
`apply` does.

**Test.** `a_drain_and_its_end_outlast_a_loss_of_power` and `a_survivor_that_was_drained_serves_alone` in `cluster/tests/faults/durability.rs`.

**Cost.** Each writes the configuration twice on every node, and is refused while most disks are full. SIGTERM needs no disk. The record has one more
field.

**A second reader** found that a saved drain made `cluster recover` fail half-way, which is [bug 90](../changes/bug-88-recover-half-way.md).

**A second reader** had drains and their ends meet faults and losses of power in [the stories](../changes/bug-01-lost-configuration.md), and each lasted as its answer said. A disk in format 2 has no drains,
so they are forgotten at that upgrade, which the guide now says.
