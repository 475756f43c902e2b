# Bug 295: A stalled client is given up while over half of the share for routes is free

**Who found it.** A tester of faults and limits.

**Promise.** docs/configuration.md, [memory]: "Nobody is closed while half of it is free" (promises.md O20). docs/guarantees.md, P6: it goes only "if the routes that it still holds no longer fit the budget".

**Trigger.** Three nodes, `budget_mib = 256`, no fault. A feed announces and withdraws 430,000 prefixes, and then 390,000 others. One client stops reading behind each table. Then nothing changes.

**Seen.** No node's share is over 47% full. 36 s after the last withdrawal all nodes log "430000 withdrawn prefixes are forgotten for want of memory", and the first client gets Cease 6/8 when it reads on. 2 runs of 2. `CONTROL=1` (the second client reads) passes.

**Cause** (read; the numbers agree). `Tombstones::sweep` (crates/node/src/memory/tombstones.rs) allows laggards `7/8 of the share - routes_bytes`, and `routes_bytes` includes their tombstones. So they are given up from 44% on, and nothing checks for half.
The later sentence "If those tables take more than is left" describes this, so the two sentences contradict each other between 44 and 50%.

**How ordinary.** Plain use, but a narrow band on a tight budget. Minor.

**The fix.** Nobody is given up while half of the share is free, unless a shard is about to overflow.

**The test.** `nobody_is_given_up_while_half_is_free`, and the case `given_up_with_half_free`.

**The cost.** None.
