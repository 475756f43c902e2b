# Bug 2160: the first credit of thousands of sources can outrun export

**Open. It is inferred from a trace, and has no case of its own.**

Every session has some input credit before any pacing. In `carrier`, that of 2,500 sessions named 1.27M prefixes within 1.3 s ([export debt](../../export-debt.md#a-first-load-that-overruns-its-room)).
If input ended there, and the cluster needed over 30 s to send one table to all its clients, P3 would be missed although no limit was passed.

The first credit has a bound for each peer, and lacks one for the cluster.
