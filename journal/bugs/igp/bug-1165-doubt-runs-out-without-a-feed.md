# Bug 1165: the doubt ran out while there was no feed

**Seen.** A tester of the fixes in the IGP found it. After 305 s without BGP-LS, the first of two producers to return had the other's PEs withdrawn.

**Cause.** The fix of 965 kept the doubt's end through every other reason to freeze.

**Fix.** An absent, loading or rootless feed ends the doubt, and the next large loss begins a new one. A failover does not.

**Test.** `doubt_runs_out_without_a_feed.py`.

**Cost.** A producer that keeps reconnecting prolongs the doubt, as in 0.2.0.
