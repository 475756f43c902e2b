# Bug 1692: paused peers still took a node past its budget

**Who found it.** A tester of fixes. It came with the first fix of [bug 1587](../export/bug-1587-rejoin-pauses-a-bystander.md), and was never released.

**How it showed.** A node rejoined beside slow clients while 24 peers sent tables. It reached 382 MiB of 320, against 281 and 298 before that fix.

**The cause.** What a peer had added was forgotten beyond 8,192 routes, and at 512 a second. So its pause lifted every few seconds, and it then used its whole credit.

**The fix.** Only routes that come during the pause count. A peer that has once added too many stays paused until the pause ends, as it did before. The peak was then 287 MiB, and the slowest burst of bug 1587's case took 14 s.

**A wrong guess** was that 512 routes a second were no more than the old trickle. That holds only for packed UPDATEs.

**The test.** `a_pause_of_growth_spares_small_bursts_and_holds_a_table_until_it_ends`, and `paused_growers_pass_the_budget.py`.

**The cost.** A peer that adds over 4,096 routes at once waits as long as before bug 1587's fix.
