# Bug 300: after a restart, a client that was behind was sent best paths again

**Who found it.** A tester of whole histories.

**How it showed.** Only runners-up changed, nodes restarted, and a stalled client got the unchanged best paths again (`restart_repeats_best_paths`, `restart_repeats_small_backlog`).

**The cause.** A table that was being copied forgot since when a best path had stood, if its entry changed meanwhile.

**The fix**, **the test** and **the cost** are those of [bug 299](../export/bug-299-copied-table-misdates.md).
