# Bug 3155: `why` and the looking glass overlook our own routes

**Open.**

**Who found it.** A tester of the manual.

**How it showed.** For an address under a blackhole, `why` named only the /24 around it.

**The cause.** By reading: It prefers the longest prefix that a session announces, and own routes are in no session.

**What is left.** No fix has been tried. The proposal: Make own routes one more source of every query.

**The test.** `why_misses_a_blackhole.py`, which is expected to fail.
