# Bug 1251: a late RPKI cache had kept routes replaced by worse ones

**Who found it.** A tester of real routers and connectors.

**How it showed.** From 15 s after a restart until 60 s, a client used a last resort in place of its valid paths.

**The cause.** Since the fix of bug 937, routes went out after 15 s, although the validated ones were still held back.

**The fix.** Clients that have kept routes wait for the ROAs, as in 0.2.0.

**The test.** `late_cache_replaces_kept_routes.py`.

**The cost.** While no cache works after a cold start, those clients get no change for up to `startup_wait`, 60 s by default. That is past P3's 30 s, like the validated routes themselves.

**Wrong guesses.** Using the saved ROAs after 8 s let invalid routes out (bug 1330).
