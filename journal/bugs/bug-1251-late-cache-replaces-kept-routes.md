# Bug 1251: a late RPKI cache had kept routes replaced by worse ones

**Who found it.** A tester of real routers and connectors.

**How it showed.** From 15 s after a restart until 60 s, a client used a last resort in place of its valid paths.

**The cause.** Since the fix of bug 937, routes go out after 15 s, while the saved ROAs waited for `startup_wait`.

**The fix.** They count after 8 s.

**The test.** `late_cache_replaces_kept_routes.py`.

**The cost.** A cache that takes longer finds routes judged by ROAs that were saved a few minutes before the outage. Without an unexpired copy the last resort is still sent, as P3 demands.
