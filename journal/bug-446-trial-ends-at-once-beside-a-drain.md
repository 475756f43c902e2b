# Bug 446: while one of three nodes is drained, a door's trial ends at once, and one port's fault ends sessions

**Who found it.** A tester of faults.

**How it showed.** Three nodes had ECMP doors, and one was drained. Another's port dropped TCP, and probes passed. Its doors moved and came back 20 to 65 ms later, again and again, and five of 17 sessions ended (P8).

**The cause.** A trial ended unless two other nodes could take doors. That is to free a node for a third trial, but it also held where there were only two.

**The fix.** Two are wanted only while another node is on trial too. A trial still ends at once if no other node can take doors.

**The test.** `the_only_trial_lasts_while_one_other_node_takes_the_doors`, and the case `trial_ends_at_once_beside_a_drain`.

**The cost.** With two nodes at work, a silent peer can have all doors on one of them for 5 s, or for 20 s if it then answers.

**What is left.** If both are accused at the same moment, both keep their doors for 5 s. In one run of a tester, with ECMP doors, that ended eight sessions whose hold time was 9 s. It is part of [bug 196](bug-196-all-nodes-accused-at-once.md), which is open.
