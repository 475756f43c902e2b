# Bug 1345: a BIRD source returns after the wait

**Who found it.** A tester of the fixes. Release 0.2.0 does not wait at all.

**How it showed.** After its hold timer has expired, BIRD takes no connection for 60 s by default. The client got End-of-RIB first, and lacked the routes for 25 s.

**The cause.** The fix of bug 1153 waits only 24 s for a source without a session.

**The fix.** In part. The 24 s count from the source's last sign of life, up to `deferral_time`. BIRD accepts our TCP connection every few seconds and closes it, which is such a sign ([the design](../end-of-rib-waits.md#a-dead-source-and-a-late-one)).

**What is left.** We dial neither ranges nor passive peers. Such a source sends us nothing during its error wait, just as a dead one does, whose routes P3 wants gone in 30 s. The same goes for a speaker that does not listen meanwhile, and for one that refuses sessions for over 80 s, as BIRD does after a second error within five minutes.

**The attempt.** [A patch](../../experiments/dial-lost-sources.patch) dials all peers of an outage while its End-of-RIB waits. With it `RANGE=1` passes, where the client otherwise lacks the routes for 31 s (one run each).
It was not kept, as the manual says that `passive` peers and ranges are never dialled, and it would bring bug 1513 to them. A probe that answers the SYN-ACK with a reset would open no connection, and was not built.

**The test.** `a_source_is_awaited_while_it_takes_connections_but_only_for_its_idle_hold_time`, and the case `bird_source_returns_after_the_wait`. With `RANGE=1` that is expected to fail.

**The cost.** If a source of the same outage takes connections but never a session, the client keeps its stale routes for 84 s ([bug 1513](bug-1513-shut-down-source-keeps-its-routes.md)).
