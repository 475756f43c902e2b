# Bug 1339: partial costs replace kept routes

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Producers returned 17 and 25 s after a restart, and a client used a far exit for 11 s. On 0.2.0 that was 1 s.

**The cause.** Routes go out after 15 s, with whatever costs there are.

**The fix.** None yet. A late producer looks like a dead one, and waiting for that brings bug 937 back. Saving the costs on disk may work.

**The test.** `partial_costs_replace_kept_routes.py`, which is expected to fail.
