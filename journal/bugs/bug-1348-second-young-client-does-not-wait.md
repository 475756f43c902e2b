# Bug 1348: a second client with Restart State does not wait

**Who found it.** A tester of the fixes to graceful restart and BFD.

**How it showed.** It returned 21 s after the first, and got an empty End-of-RIB at once.

**The cause.** Such peers wait only for the first vote of a partial restart, which had passed (read).

**The fix.** Not tried.

**The test.** `second_young_client_does_not_wait.py`, which is expected to fail.
