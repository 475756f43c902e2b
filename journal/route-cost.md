# What one route costs a node

**The problem.** [The exact export](cost-of-exact-export.md) made a load and a flap half as slow again, and nobody had profiled it. Every node applies and encodes every decision, so on one machine each nanosecond counts 16 times.

## What binds

Five real nodes with one thread and 75 clients each had Kestrel's table. In `load`, `withdraw` and `announce` the workers were busy for 89 to 92% of the time. So one thread binds, and credit does not.
But credit keeps passes small, and about a third of the worker went on what a pass costs whatever its size. A load made 2.5 million decisions for 1.1 million prefixes, and a third of the rows that export read were only proofs.
[Merging floods](merging-floods.md) deals with those two. This file is about the rest.

## The roofline

In a flap of 900,000 routes each node sends 1.5 to 1.7 GB. A `join` sends as much in 2 s, which is the floor with one thread. The target of 3.5 s so leaves 1.6 µs for a route, and that of 2.8 s about 1.2.
A change needs four cache lines that no cache holds: the index's two, its row, and a share of two decisions. With ten misses under way at once that is some 60 ns. The work for three update groups is perhaps 500 instructions.
That makes about 0.2 µs, by estimate.

## The changes

We recorded one node's log, and replayed it in one thread for three groups: clients, eBGP peers that take all, and eBGP peers with a filter. It has a load, some churn and most of a withdrawal.
The machine was very busy, and equal runs differed by a factor of 1.6. So each row compares two programs that ran in turns, or side by side on one core. Times are in ns for each change.

| change | where | before | after |
| --- | --- | --- | --- |
| Rows are not sorted by key, and a *run* that changed alike is encoded once. | load, encoding | 1,530 | 870 |
| A run's rows are found as neighbours, and a proof's by a hint. | withdrawal, applying, over encoding for clients | 1.25 to 1.34 | 0.97 to 1.07 |
| Only announced attributes are hashed, and rewritten ones share a buffer. | withdrawal, the group that takes all | 750 | 645 |
| A table of 512 recent decisions replaces a hash table for the whole step. | withdrawal, encoding | 1,280 | 1,020 |
| Attributes are parsed and written in place. | load, the two eBGP groups | 525 | 490 |
| all five | load, everything | 2,540 | 1,350 |

That is still 6,800 instructions for a change, and seven times the roofline. No function has a tenth of it. Runs have only three to five routes, and an eBGP group parses and rewrites the old decision only to find that it differs.

Shards and Adj-RIBs-In now also read ahead for the next routes.

## What did not help

- **Fat LTO with one codegen unit**, in four turns of `kestrel` on a quiet machine, saved 2.6% of all processor time. A join took 2.09 to 2.26 s against 2.35 to 2.48, and a withdrawal 5.6 to 6.1 s against 5.8 to 6.2.
  The load gained nothing. The build took 581 s instead of 133, which `make test` has no room for. To try it, set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.
- **Huge pages** took a fifth off the replayed withdrawal, and nothing off the load. They stay off for [their memory](pacing.md).
- **[Sending large unsigned frames on the sender threads](../experiments/bulk-to-senders.patch).** In two pairs of runs on a busy machine, a flap of 400,000 routes took 1.6 to 2.4 s with it and 2.2 to 4.1 without. That is within the noise, and worth a quiet machine.
- We expected the proofs and the copying of attributes to cost most. It was cold memory: a step's own freshly allocated tables, and the allocator's free lists, which cost a cache miss for each short-lived block.
  `crates/rib/tests/allocations.rs` therefore counts each stage's calls and bytes.

## Not tried

- To remember for each group which decisions it hides. That would skip most of a filtered group's work, but takes memory for each group and decision.
- To encode a pass once for the whole cluster.
- A VPNv4 row still takes 72 bytes with its index: 32 for a key that fits any family inline, and 20 for a payload of up to 19. A payload of one label would save 16, if longer ones went into the decision.
