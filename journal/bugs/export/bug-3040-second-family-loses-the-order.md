# Bug 3040: a client's second family gets a moved MAC's withdrawal first

**Mended.** A tester who checked clients' records against the promises found it.

**How it showed.** Slow clients had `vpnv4` and `evpn`, and the export policy changed every few seconds. In a table of 300 MACs, 14 to 23% of the moves left a gap, of up to 7.6 s (P4).

**The cause.** Under new rules the order needs [one step over all changed pages](bug-1910-no-order-under-a-new-policy.md). A pull tried that once, and the flag belonged to the pull. The second family took the first one's try for its own failure.

**The fix.** What has come of that step is kept for each peer and family (`export/one_step.rs`).

**The tests.** `export/tests/moves_and_sessions.rs` moves prefixes in two families, and judges by the messages alone. `second_family_loses_the_order_of_moves.py`.

**The cost.** Each family may send such a step in one pull.

**Why no test saw it.** The searches had one family with route distinguishers. Their peer also took any stale route at EoRR for an error, of whichever family.
