# Bug 280: Two nodes that each lose two links stall the whole cluster for as long as that lasts, though a majority is connected

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P1: no established session ends, assuming "that a majority of the nodes is left and connected, each to each, and that the session has a whole copy on one of
them. ... five or more survive two at once." P3 assumes only "a connected majority". P5: "The majority goes on". P8's table: "A cut link between two nodes: The end with the most faulty links is taken out. 0.5 s".

**Trigger.** Five nodes. Two of them each lose two links within half a second, so that the cuts make a chain: n0 - n2 - n3 - n1 - n4, where n2 leads. n0, n3 and n4 are connected each to each, and hold a copy of every session.
To take n1 and n2 out would mend everything.

**How it showed.** No node is taken out, the leader stays, and it logs no remedy. All 12 sessions end by their peers' hold timers after 9 to 9.6 s. 19 s after the cuts a new peer still gets no session.
5 runs of 5. `CONTROL=1` leaves one of the four cuts out: no session ends, 3 runs of 3. It was 1 of 12 random sets of simultaneous cuts with a connected majority.

**The cause.** `links::worst` in crates/cluster/src/speed/detector/links.rs chooses greedily. The three inner nodes of the chain have two faulty links each, and the tie goes against the leader's being blamed,
so the middle one (n3, which is in the majority) is blamed first, and two more nodes for what is left. `judge_the_sick` in detector/mod.rs then finds 3 of 5 sick, so `is_shared`, and takes nobody out, for ever.
No blamed node is the leader, so it does not step down, and it keeps its quorum (n1 and n4), so the majority cannot replace it. "Trouble that most nodes share" here is only the choice of ends: two nodes explain all of it.

**Elsewhere.** Any set of cuts for which the greedy cover is more than half of the nodes in service. Nothing ends the wait when the faults are proven.

**The fix.** The greedy choice stays, but may only take a node that some connected majority can do without, and of those majorities only the ones that serve most sessions count. A silent node that may be in one is left to that choice too, and is not declared dead.
A leader that has stepped down for its links, and is elected again, keeps to the majorities that it is in, so the lead comes to rest. If it is in none, it takes itself and the other ends out before it steps down again.

**The test.** `a_chain_of_cuts_leaves_the_connected_majority_in_service` in `tests/faults/patterns.rs`, the searches of [bug 278](bug-278-spreading-zone-fault-stalls-all.md), and the case `chain_of_cuts_stalls_all`.

**The cost.** None known.

**An election that never ended.** With cuts in one direction, a node was nominated for the votes of its sponsor's quorum, not all of which it reached. Each of its campaigns ended the turn of the node that would have won.
Now, after eight terms without a leader, a node that can win stands only on its own pre-vote (`a_nominee_that_never_wins_keeps_no_other_from_standing`). This was not run with real processes.

**What is left.** Three of 900 random patterns on whole members still fail, all with eight or more faulty links among seven nodes (`what_is_left_of_the_patterns`). A copy in the majority is taken out before the
other faults have shown, and its session's last copies end up outside. Those sessions end, and the rest are served. Only a longer wait before every remedy would avoid that.

**Wrong guesses.** Insisting on the *largest* majority changed the choice under shared loss, and took a node out by chance where the old choice had not. A nominee that has links to no quorum was not the trouble.

**Why no rule closes the rest.** When the first remedy is due, the faults that have shown fit several patterns, which need different majorities. The cluster must choose one, or stall until hold timers expire, and the copies that it leaves out go stale with the next commit.
For any choice and any wait, a later fault can cut off those that it kept before new copies are whole. The same holds for [bug 812](bug-741-suspension-in-a-chain-of-cuts.md#bug-812-slower-cuts).
