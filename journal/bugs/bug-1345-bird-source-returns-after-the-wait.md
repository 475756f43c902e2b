# Bug 1345: a BIRD source returns after the wait

**Who found it.** A tester of the fixes. Release 0.2.0 does not wait at all.

**How it showed.** After its hold timer has expired, BIRD takes no connection for 60 s by default. The client got End-of-RIB first, and lacked the routes for 25 s.

**The cause.** The fix of bug 1153 waits only 24 s for a source without a session.

**The fix.** None. P3 wants those routes gone after 30 s ([the design](../end-of-rib-waits.md#a-dead-source-and-a-late-one)). Here the source's host is in reach, so its answer to our SYN could extend the wait. That was not tried: it would break P3 for a host whose BGP stays down, and we dial neither ranges nor passive peers.

**The test.** The case `bird_source_returns_after_the_wait`, which is expected to fail.

**The cost.** None.
