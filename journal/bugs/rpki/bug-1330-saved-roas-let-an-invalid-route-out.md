# Bug 1330: saved ROAs let an invalid route out

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** A ROA had changed during a loss of power, and the cache took 9.5 s to answer.

**The cause.** The first fix of [bug 1251](bug-1251-late-cache-replaces-kept-routes.md) used the saved ROAs after 8 s, whatever `startup_wait` said.

**The fix.** That was replaced before any release.

**The test.** `saved_roas_let_an_invalid_route_out.py`.

**The cost.** That of bug 1251.
