# Bug 3102: after a rollback, a file could not remove its own blackhole or drain

**Mended.** A tester of daily operations found it.

**How it showed.** A file without its two entries was tried, and rolled back. Applying it again said "No setting changes", and that a command which nobody had run stayed in force.

**The cause.** Who held an order was guessed from the kind of change in which it appeared, and a rollback counted as a command.

**The fix.** Only the entries that a command names change their holder. See [the model](../../one-model-of-orders.md).

**The tests.** `orders::search` in `control`, and the case `rollback_makes_a_files_blackhole_stay`.

**The cost.** None. An entry that 0.3.0 has marked wrongly stays held until the opposite command.
