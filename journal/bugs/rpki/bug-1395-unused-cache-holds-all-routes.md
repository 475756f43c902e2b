# Bug 1395: a cache that no policy used held routes back

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** A client with graceful restart had none for 60 s.

**The cause.** The fix of bug 1251 asked only whether `[rpki]` is set.

**The fix.** Some import policy must also match on `rpki`.

**The test.** `unused_cache_holds_all_routes.py`.

**The cost.** None.
