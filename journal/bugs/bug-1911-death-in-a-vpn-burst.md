# Bug 1911: after a death in a burst, 2,040 PEs take a minute to converge

**Open, and not traced.**

**How it showed.** An outside checker ran 2,040 PEs and 10 million paths on five nodes and 32 cores, and killed one node in each step (one run).
`connect` took 77 s. In a burst of 136,000 changes a second for 10 s, p99 was 51 s, and the tables were right only after 59 s, which is past P3's 30 s.
Only the killed nodes were taken out. The run was ended by its time limit of 290 s, after four of nine steps.

**Where to look.** A new owner's PEs leave the chain of shared output. The burst withdraws and announces prefixes that many VPNs reuse, which turns the [order of withdrawals](../withdrawal-order.md) on, and its steps are encoded for each filter.
That is a guess: no run without the rule was made, and 4833e38c does not finish `connect` at this size ([bug 1782](bug-1782-first-vpn-table-stalls-nodes.md)).
Making `last_replacement` return zero would tell.

**The test.** None yet. `stratus-lab run scenarios/services-kill.toml --clients 2040` is the nearest load, and was not run.
