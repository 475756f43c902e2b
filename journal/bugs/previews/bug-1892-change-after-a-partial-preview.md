# Bug 1892: a change was applied after a partial preview

**How it showed.** By reading. After 15 s the shards that had been tried stood for all. That finds a broad loss, but not that of a peer with a few routes.

**The fix.** `apply` tries the whole table. It has 15 s, and 285 s more in step with its progress, so a preview that cannot finish in five minutes is refused early: one that needs ten, within 30 s. `--allow-loss` skips it. `diff` changes nothing, and keeps its sample.
Refusing at 15 s would have barred ordinary changes: 3.3 million paths take 3.4 s on one site, and 12 s across 30 ms.

**The test.** `slow_preview_passes_the_loss_guard.py`.

**The cost.** The command line waits five minutes longer for a node that hangs in `diff`, `apply` or `rollback`. Another `diff` or `apply` on that node waits for the preview, but [nothing urgent does](bug-1942-preview-holds-up-urgent-commands.md).

In one run each on three busy cores, with 60,000 routes and 8,000 export terms, 4833e38c applied the change after 64% of the table and 15.7 s. Now it takes all of it, in 20.3 s.
