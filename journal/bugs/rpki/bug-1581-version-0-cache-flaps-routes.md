# Bug 1581: a cache of RTR version 0 made routes flap

**Who found it.** A tester of clients and connectors, with StayRTR. Release 0.2.0 has it too.

**How it showed.** With such a cache ahead of another, an invalid route was announced and withdrawn every few refreshes, if those were under 16 s apart.

**The cause.** We accepted its answer in version 0, and asked in version 1 again, for which a cache closes (RFC 8210 section 7).

**The fix.** A connection keeps the version of its first answer. To refuse the cache would have taken the ROAs from those who have no other.

**The test.** `a_cache_that_has_answered_in_version_0_is_asked_in_that`, and the case `version_0_cache_flaps_routes`.

**The cost.** None. Version 0 names no Expire Interval, so the default counts.
