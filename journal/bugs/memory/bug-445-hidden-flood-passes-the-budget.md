# Bug 445: a flood of hidden routes takes nodes past their memory budget, beside many slow clients

**Open.**

**Who found it.** A tester of the core.

**How it showed.** Four feeds kept changing 120,000 routes with NO_ADVERTISE, while 470 clients read 15 to 45 kB/s. Two nodes of 256 MiB, with the third drained, took up to 330 MiB (`hidden_flood_passes_the_budget`).
The same flood without NO_ADVERTISE takes 187. The programs of 8aa0b049 do the same. The clients are also sent megabytes of withdrawals of prefixes that they never held, and some were closed for not reading those.

**The cause.** By reading: each session keeps up to 1 MiB of deferred withdrawals for each family, and twice that in a closing pass (`rib/export/deferred.rs`). Clients of different speeds are in different passes, and share none.
Only the encoded lists are counted, and nothing bounds them across sessions.

**What is left.** No fix was built. One budget for all sessions, as in [bug 435](bug-435-reviews-pass-the-budget.md), would have sessions lose their lists even in a closing pass.
That keeps markers away for as long as the flood lasts, which was [bug 405](../restart/bug-405-hidden-flood-keeps-end-of-rib-away.md). A closing pass would have to settle sooner when that budget is short, and shared lists must be counted once.

**The test** is that case, which is expected to fail.

**Mended since.** The exact export has no lists of deferred withdrawals, so the cause is gone. The case, unchanged, [passes](../../cases-of-0.2.md), and must from now on.
