# Bug 1221: a cache behind a dead one passed the loss guard

**Who found it.** A tester of the fixes to previews.

**How it showed.** An unforced `apply` cost a client half its routes.

**The cause.** A cache at the end of the list counted as unused if any ROAs were loaded, also those of a dead cache.

**The fix.** It counts as unused only while a cache works. `show rpki` uses the same test.

**The test.** `bug_1221_a_further_cache_can_be_previewed_only_behind_one_that_works`, and `cache_behind_a_dead_one_passes_the_loss_guard.py`.

**The cost.** Adding a cache during an outage of the others needs `--allow-loss`.
