# Bug 952: a change of import policy published half a topology

**Seen.** A tester of the connectors found it. Admitting or refusing a BGP-LS feed withdrew routes of living PEs for seconds.

**Cause.** New import rules reach one shard after another, and the producer stayed trusted meanwhile.

**Fix.** `ImportWatch` in `outside/watch.rs`: a read counts only if all shards imported BGP-LS routes by the same rules from its start to its end.

**Test.** `import_change_learns_half_an_igp.py`.

**Cost.** The costs stay as they are during such a change, and during any change that a failover of the writer interrupts.

**Not chosen.** Waiting out every change of the configuration would suspend next-hop tracking for seconds at each `apply`.
