# Bug 951: a busy IGP withdrew the routes of living PEs

**Seen.** A tester of the connectors found it. PEs got a new uplink before they lost the old, twenty a second. About one in a hundred lost its routes for up to 2 s.

**Cause.** The Loc-RIB was read in pieces while it changed. By reading, one index of the log is not enough either: two links are in different shards, so the withdrawal can commit before the announcement that preceded it.

**Fix.** `outside/snapshot.rs`. The Loc-RIB records BGP-LS changes during the read, and they are replayed. Then every shard's owner runs a withdraw barrier, and decides and commits what that brought (`decider/flush.rs`). Of those later changes only the ones count that take no path away.

**Test.** `torn_topology_withdraws_a_living_pe.py`, and `a_flush_brings_new_links_and_takes_none_away` for the last rule.

**Cost.** Each computation asks every node, so new costs wait for a takeover of shards. In three alternating runs of `igp-small`, `pe-gone` had a p99 of 158, 88 and 134 ms with 0.2.0, and 107, 197 and 189 ms now. The machine was saturated, and the new build was less optimised.

**Not chosen.** One copy under the table's lock holds a routing thread for as long as the IGP is large. Two reads that must agree make the tear rare, and no more.
