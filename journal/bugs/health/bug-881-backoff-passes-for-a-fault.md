# Bug 881: after a partition, the peers' backoff passed for a fault of two racks

**Who found it.** The simulator, with seed 97001135. That seed later stopped showing it, without a fix.

**How it showed.** A full partition healed, and two of three racks withdrew, as peers were not heard. The third could then not be removed for over a minute. No session was lost.
A search showed it again under `routed`, with peers that ignore ICMP: in 6 of 32 runs, after partitions of 2 to 7 s.

**The cause.** The peers' TCP had backed off in the outage, so their data was missing for seconds after it. When it came, that counted as proof that the failover had helped ([bug 434](../maintenance/bug-434-drain-to-racks-on-trial.md)).

**The fix.** A node whose lease has lapsed within one tenure knows of the outage, and how long it was. A failover of its own that begins within as long again, and 5 s, is no evidence (`steering/outcome.rs`).
It still takes place, as the fault may be real. None of the 32 runs then failed, with as many failovers.

**The tests.** `peers_that_have_backed_off_in_a_partition_…` and `a_failover_that_follows_the_clusters_own_outage_…`.

**The cost.** A real fault that probes miss, and that shows just after such an outage, bars no drain until the node's next failover.

**What we did not do.** To wait longer before the failover would have put the sessions of such a fault at risk, for the sake of a command.
