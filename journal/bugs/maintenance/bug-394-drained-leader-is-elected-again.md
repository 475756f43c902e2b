# Bug 394: A drained node hands the lead to one that has no quorum, again and again, and every session ends

**Who found it.** A tester saw it once. The author of the fix repeated it.

**How it showed.** Of five nodes one is drained and two are dead. Then the link between the other two is cut. There were 40 elections in 15 s, and all 12 sessions ended. Without the drain there was one election, and none ended.

**The cause.** A leader that is drained or out of service hands the lead to any node in service that has caught up. That one reached no quorum and stepped down, and only the drained node could win.

**The fix.** The lead goes only to a node that has working links to a quorum (`View::reaches_quorum`).

**The test.** `a_drained_leader_keeps_the_lead_while_no_other_reaches_a_quorum` in `tests/faults/leaders.rs`, and the case `drained_leader_is_elected_again`.

**The cost.** None known.
