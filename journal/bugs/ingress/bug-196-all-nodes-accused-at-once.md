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

**A second reader** read the fix, and did not try to break it with a new test. The three changed rows are as strict: each still lists all remedies, and the faulty node's are the same.

## The wrong node was tried first

**How it showed.** In the three timings that were left, and when another reader tried 2 to 5 nodes, 1 to 12 doors and hold times of 3, 6 and 9 s against the fix. With pretenders and a fault at a random moment,
1 of 2,304 runs lost a session, and none of those with two nodes. Under `routed` none of 480 did.

**The cause.** While the victim waited for the doors to rest, some of the faulty node's other doors were shared out. A door that had moved since the peer's last frame was suspected first, however long the peer had been silent by then.

**The fix.** Such a door comes first only if it moved before the peer's next message was due, a third of the hold time after that frame. The limits and the rests are the same, so no peer can move more doors than before.
With three to five nodes, six or twelve doors, a hold time of 3 s, and a fault aimed at the second before a move, 16 of 1,200 runs lost a session before, and 4 after, with as many moves.

**The tests** are `so_it_is_among_three_nodes_while_several_peers_pretend`, which was expected to fail, and `a_peer_accuses_the_node_that_its_door_has_gone_to`.

**A wrong guess.** That the rest was the cause. We also first took the time at which the silence was reported, which can come 1.7 s after the fault.

**What is open.** A fault that meets the peer just as doors move. A frame does not say which door it was sent to, so any node that has or got one of those doors may be the faulty one.
With three such nodes both accusations can be wrong, and a hold time of 9 s does not help. With 3 s, one wrong accusation is enough if pretenders then have the doors rest again.
`a_peer_is_heard_although_its_nodes_doors_go_to_two_others_at_once` is expected to fail: 12 of its 144 runs lose a session, with this fix and without it, and no peer pretends. A third accusation would let one peer keep doors on the move. Learning each peer's door from several moves might do, and was not tried.

**A second reader** saw `so_it_is_among_three_nodes_while_several_peers_pretend` fail without this second fix. By reading, it changes only the order of a peer's suspects, and neither who they are nor any limit.

## An attack on the second fix

Another reader drew 3,300 stories, which we did not keep, and ran each with the second fix and without it. They had 2 to 7 nodes, 2 to 16 doors and hold times of 3 to 15 s.

| runs that lose a session | without it | with it |
| --- | --- | --- |
| Peers pretend for 20 or 60 s, and a node loses one flow or all at a random moment. | 3 of 600 | 3 |
| A node comes back from a death, a drain or a loss of carrier, and it or another has such a fault, or loses large packets. | 20 of 1,500 | 19 |
| A node dies or loses its carrier, and one that may get its doors has the fault. With two nodes nothing happens. | 4 of 300 | 4 |
| The peer is silent for a third of its hold time, and its door goes to the faulty node meanwhile. | 15 of 300 | 15 |
| Its door goes there, and then its owner or another node fails. | 10 of 600 | 10 |

The last two rows aim at the fix: the move is the cause, yet may seem to have come too late. No run lost a session with the fix that had kept it without, so nothing was changed.

The losses themselves are older than the fix, and were not all explained. In the first three rows, 19 of the 26 had `wake_peers` off, which a quarter of the runs had. Six more had two nodes and a hold time of 3 s, and the fault could begin while one was away.
In the one that is left, with three nodes, 16 doors, pretenders and a hold time of 9 s, both sound nodes were tried while the peer was silent, and the faulty one was not. That looks like the limit of two nodes, which is open above.
The 15 of the fourth row all had a hold time of 9 s, like those of [a peer that had been silent itself](bug-131-lone-peer-after-a-futile-trial.md#a-third-rack).

**What is still open, in short.** Under `link`, with several doors to a node, if a node loses a peer's flow just as doors move, the wrong nodes can be tried first, and that session end. With a hold time of 3 s one wrong node can be enough; with 9 s it took doors that went to two nodes at once.

**Why learning each peer's door would not close it.** That takes several earlier moves of single doors, which a new session has not seen, and the router may hash a flow anew at any time. Without them three nodes are equally suspect,
and the third accusation is the one that [bug 131](bug-131-lone-peer-after-a-futile-trial.md#a-third-rack) shows to be a pretender's too.
