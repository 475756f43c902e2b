# Bug 1171: a change of `rpki.caches` passed the loss guard

**Who found it.** A tester of the fixes to previews, `import` and `compare`.

**How it showed.** Mending a cache's port took 200 of 400 routes, unannounced.

**The cause.** The fix of bug 1017 looked only at changes of policy.

**The fix.** While some policy matches on `rpki`, other caches cannot be previewed. A backup that is added behind working caches can.

**The tests.** `a_term_on_rpki_cannot_be_tried_without_roas` fails without the fix. The case is `mended_cache_passes_the_loss_guard.py`.

**The cost.** Replacing a cache needs `--allow-loss`.
