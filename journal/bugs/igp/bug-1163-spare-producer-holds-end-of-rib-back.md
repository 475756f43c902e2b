# Bug 1163: a spare producer held End-of-RIB back

**Seen.** A tester of the fixes in the IGP found it. It sent no End-of-RIB and had no best path, and one metric changed every 5 s.

**Cause.** The fix of 931 waited until every producer's table counted as whole, which for this one takes 10 s of quiet.

**Fix.** A producer without End-of-RIB is not waited for while it has no best path. Its End-of-RIB, or its first best path, renews the wait.

**Test.** `spare_producer_holds_end_of_rib_back.py`.

**Cost.** None.
