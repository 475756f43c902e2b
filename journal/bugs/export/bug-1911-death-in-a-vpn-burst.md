# Bug 1911: after a death in a burst, 2,040 PEs take a minute to converge

**How it showed.** An outside checker ran 2,040 PEs and 10 million paths on five nodes and 32 cores, and killed one node in each step.
In a burst of 136,000 changes a second for 10 s, p99 was 51 s, and the tables were right only after 59 s, which is past P3's 30 s.

**Cause.** A new owner's chain has its links at other indexes, so every PE that it took over had a backlog. The burst turns the [order of withdrawals](../../withdrawal-order.md) on,
and those steps were encoded for each PE. That is from reading and from what each fix gained: the old program was not profiled.

**Fix.** A PE joins its new owner's chain, and a crowd shares the steps that defer withdrawals. [The figures](../../vpn-takeover.md).

**The test.** `export/tests/vpn_bursts.rs` counts the steps that are encoded.
