# Bug 1164: a producer's graceful restart revived a dead PE

**Seen.** A tester of the fixes in the IGP found it. The session ended within 5 s of the PE's death.

**Cause.** The fix of 1110 took a restarting session for one that had withdrawn its table.

**Fix.** That of [1161](bug-1161-withdrawn-feed-revives-an-old-igp.md).

**Test.** `ended_producer_revives_a_dead_pe.py`.

**Cost.** The same.
