# Bug 961: a failover froze the costs for as long as the IGP was busy

**Seen.** A tester of the connectors found it. The producer sent no End-of-RIB, and one change every 5 s. After a node's death it was "still sending" without end.

**Cause.** Which producers' tables are whole was in the writer's memory (I16).

**Fix.** It is in the log, and a new writer trusts the same sessions.

**Test.** `a_new_writer_trusts_the_sessions_that_the_last_one_did`, and `failover_freezes_the_igp.py`.

**Cost.** None.
