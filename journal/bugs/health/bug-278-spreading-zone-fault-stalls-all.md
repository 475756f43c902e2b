# Bug 278: A zone whose partial fault reaches the other two zones one after the other is never taken out, and every session ends

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault of one node, port, link or zone, whole or partial, ends a session whose peer a connected majority can still reach. ... Packets may be lost by size".
Its table: "Links between nodes that lose large packets ... at a whole zone or between two zones: The nodes of one side are taken out together. 1.4 to 3 s". Also P1, and P3, which assumes only "a connected majority".

**Trigger.** Three zones. Zone A's way to zone B loses its large packets (a wrong MTU). One side is taken out, as promised: here the healthy B, which is always so if B is the smaller. Five seconds later
A's way to zone C does the same (a change that is rolled out link by link, or a second reroute). B and C are a majority, are connected each to each, and C has a copy of every session.

**How it showed.** Nobody is taken out, B's nodes are not let back, and no remedy is logged. All 12 sessions end by their peers' hold timers, 8 to 15 s after the second step. 25 s after it a new peer still gets no session.
5 nodes (2, 2, 1): 3 runs of 3. `NODES=7` (3, 2, 2): 3 of 3. `NODES=16` (6, 5, 5, Kestrel's size): 1 of 1.
`CONTROL=1` has A lose both ways at once, so the end state of the network is the same: A is taken out and no session ends, 2 runs of 2 on 5 nodes and 2 of 2 on 7.

**The cause.** Two rules in crates/cluster/src/speed/detector/mod.rs wait for each other.
- `judge_the_sick`: `is_shared = evidence.is_most(sick.len())` counts against the nodes *in service*. With B out, A is 2 of 3 (3 of 5, 6 of 11), so its proven faults pass for "trouble that most nodes share", for ever.
- `judge_return` keeps B's nodes out while they cannot reach A's, which are in service.

The healthy nodes that are out of service, and that answer the leader and vote, are in the tallies of `links::worst` but not in `is_most`.

**Elsewhere.** `quality::impaired` clears its findings by the same `is_most`. It is the same whatever has B out at that moment (loss, damping), by reading. `chain_of_cuts_stalls_all` reaches `is_shared` by another way.

**The fix.** One rule, in `detector/majorities.rs`: the detector works out which majorities of *all* nodes, in service or not, are connected each to each. A node with proven faulty links that such a majority can do without
goes, however many go with it.

**The test.** `a_fault_that_reaches_a_zones_ways_in_turn_costs_only_that_zone` in `tests/faults/patterns.rs`, and the case `spreading_zone_fault_stalls_all`.
`detector/search.rs` follows the real verdict through every pattern of faulty links in every order on up to five nodes, every pattern on six, and a hundredth of those on seven (all of them with `--ignored`), the last two in random orders.
`tests/faults/patterns.rs` tries random patterns, also one way and mixed, on whole members with real elections (`PATTERNS=2000` for more).

**The cost.** A search of at most 4,096 steps in each verdict, while some link is faulty. Loss and delay (`quality::impaired`) are still counted against the nodes in service, as they stall nobody.
