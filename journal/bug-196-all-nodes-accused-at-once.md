# Bug 196: when all nodes were accused at once, no door was tried

**How it showed.** A second reader of [bug 193](bug-193-two-trials-ended-together.md) lost a session in 5 of 30 timings: two nodes, six doors, a hold time of 3 s, and one peer's flow lost before its door, while a peer
that came in by the other node fell silent every 4 s. Three nodes lose it too, in 7 of 60 timings, if peers pretend at both sound ones.

**The cause.** The pretender accuses the sound node, and the victim the faulty one, within the 0.24 s that the leader waits. Both report `Unheard`. The leader moves doors only to a better node, and finds none.
A node that still holds a door does not end its trial early, so both stay accused for 5 s, and no door moves. All five traces show this.

**The fix.** Under `link`, a node that was accused later counts as better than one that was accused earlier, in whichever IP version. So the last one keeps the doors, and its turn comes when an earlier one is back.

| timings that lose a session, with six doors and a hold time of 3 s | before | after |
| --- | --- | --- |
| two nodes | 6 of 60 | 0 |
| two nodes, the victim at one of the last two doors | 10 of 60 | 0 |
| three nodes, pretenders at both others | 7 of 60 | 3 |
| the same, the victim at the last door | 8 of 30 | 0 |

**The tests** are `so_it_is_while_another_peer_pretends` and rows of `paths_to_the_peers`. Three older rows there have both sound nodes accused beside a faulty one. They now expect one of the two to be tried, and the same as before for the faulty one.

**The cost.** When all nodes are accused, as when peers at every door die together, doors now move, and one node has them all for a moment.

**A wrong guess.** At first the rule held under `routed` too. Two racks then stayed withdrawn although the third was accused, and 4 of 12 timings lost a session, where none had before.
`peers_that_pretend_in_two_racks_do_not_prevent_the_trial_of_the_third` shows that.

**What is open.** The three timings that are left have another cause. Pretenders have the doors moved just as the fault begins, and no accusation counts while the doors rest for 1.5 s. The victim, whose last frame is older than the move,
then has another node tried than the one that loses its flow, and the second rest outlasts its hold time. None of 20 timings lost a session with a hold time of 9 s, or with four nodes.
No fix was tried: the rest is what keeps a peer from having doors always on the move. `so_it_is_among_three_nodes_while_several_peers_pretend` is expected to fail.

**A second reader** read the fix, and did not try to break it with a new test. The three changed rows are as strict: each still lists all remedies, and the faulty node's are the same.
