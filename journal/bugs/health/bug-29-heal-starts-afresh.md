# Bug 29: the heal of an outage reset the sessions

**How it showed.** The nodes' network was down for 35 s, and one of five restarted meanwhile. At the heal, sessions with a hold time of 90 s were
reset in 8 runs of 12 (`heal_starts_afresh`).

**Cause.** The 30 s for which an absent voter is awaited ran on through the outage. So a node gave up as soon as it heard enough others, before they
could elect a leader. And 30 s is less than many a hold time.

**Fix.** A node gives up only when the voters that it hears are no quorum, and that has been so for 6 s while enough nodes were there to found a
generation. It also waits until it has had no leader for the longest hold time of any session.

**Test.** `the_heal_of_a_long_outage_ends_no_session_although_nodes_restarted_meanwhile` and
`a_voter_that_is_cut_off_is_waited_for_while_sessions_can_last` in `cluster/tests/faults/durability.rs`.

**Cost.** If a needed voter never returns, the cluster forms anew after the longest hold time, where it took 30 s. `cluster recover` cuts that short.
A peer without a hold timer counts as having one of 240 s.

**Wrong guesses.** Asking only that the voters present are no quorum is not enough: at a heal the restarted nodes may be heard before the others.

**A second reader** read the rule for two nodes and for voters that have all restarted, and ran the case again. It held.

**A second reader** healed the outage node by node, seconds apart and the restarted ones first, on three to seven nodes (`a_heal_that_comes_node_by_node_ends_no_session`). The generation went on.
