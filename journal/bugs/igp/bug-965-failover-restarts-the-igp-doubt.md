# Bug 965: the five minutes of doubt began again at a failover

**Seen.** A tester of the connectors found it. A client kept a dead next hop 332 s after six of twelve routers had died.

**Cause.** The timer's start was in the writer's memory (I16).

**Fix.** Its end is in the log, by the wall clock, for as long as a whole feed shows the loss. Keeping it beyond that caused [1165](bug-1165-doubt-runs-out-without-a-feed.md).

**Test.** `failover_restarts_the_igp_doubt.py`, which takes six minutes.

**Cost.** After a failover, the time is off by the difference of the two nodes' clocks.
