# Bug 1401: the end of another outage ends kept routes

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** A client with Restart State got End-of-RIB with 520 of 1,000 routes.

**The cause.** All outages share one partial restart, whose end releases such peers (read).

**The fix.** Not tried.

**The test.** `anothers_outage_ends_kept_routes.py`, which is expected to fail.
