# Bug 931: End-of-RIB came before the costs had all producers' tables

**Seen.** A tester of the connectors found it. After a cluster restart with producers for two parts of the IGP, a graceful client got End-of-RIB after 100 of 200 routes.

**Cause.** The restart waited for any costs at all, and the first producer's sufficed.

**Fix.** The log names the sessions whose whole tables the writer has weighed, and the restart waits until every producer is among them. A table that yields no costs, such as one without a root, counts as weighed.

**Test.** `restart_ends_before_the_igp_is_whole.py`.

**Cost.** End-of-RIB comes about a second after the last producer's.
