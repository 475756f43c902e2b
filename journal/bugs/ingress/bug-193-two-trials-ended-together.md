# Bug 193: two trials of doors ended together, and the door went back to the node that lost the flow

**How it showed.** Seed 720 of the simulator lost a session, once the fix of [bug 160](../sessions/bug-160-cut-off-with-unparsed-input.md) had shifted its timing. Three nodes had several doors each, and one node lost one peer's flow on its way in.

**The causes.** Doors had just moved, so the peer first accused a sound node, and then the right one. That left one node of three with doors. Each of the two found itself needed, both came back within 80 ms, and the
doors were shared out as before. Once the door did stay away, the peer's data was still missing, as its TCP had backed off to 8 s. We had allowed for that only after its first silence, so it accused the sound node again, and the same followed.
It got no data through in 22 s.

**The fix.** A node whose doors have just left waits 0.75 s before it comes back, if another is on trial and a third is left, so the earlier trial gives way first. And a peer that is heard after another silence gets as long again to resend as its data has been missing.

**The tests** are `of_two_trials_that_leave_one_node_the_earlier_gives_way` and `a_peer_that_was_unheard_twice_gets_time_to_resend`. Seed 720 passes with the fix, at the timing at which it failed.

**The cost.** While two of three nodes are on trial, the third has all doors for up to 0.75 s, and not for 60 ms.

**A second reader** found that the first fix made every trial between two nodes last 0.75 s, with no other trial to wait for. The doors' rest began that much later, so after a wrong accusation the right one came too late for a hold time
of 3 s. With many doors, one peer's large packets lost and `wake_peers` off, 15 of 24 timings lost a session, and none had before. A node now waits only for another trial.
`a_trial_between_two_nodes_is_quick_enough_for_a_hold_time_of_3_s` fails without that.

The reader compared the code before and after in stories that were not kept, with six timings each: 2, 3 and 4 nodes with one door and six, at hold times of 3 and 9 s, and three racks under `routed` at 9 s.
A door lost one flow, all peers' packets or one flow's large ones; also just after doors had moved, with a node dying in the trial, with a second peer falling silent at once, with one that pretended again and again, and with the peer unheard for 2.5 s.
The longer patience lost no session that was kept before. Three cases lose sessions with the fix and without it:

- One door, large packets lost and `wake_peers` off, for a peer that never sends smaller ones: with two nodes, or with three and a hold time of 3 s. P8 assumes otherwise, and with `wake_peers` on none was lost.
- The same loss with two nodes and the peer also unheard for 2.5 s. With `wake_peers` on none was lost.
- Two nodes, six doors, a hold time of 3 s, a lost flow and a pretender, all at once: 5 of 30 timings. None at 9 s, with one door, or with more nodes. That is [bug 196](bug-196-all-nodes-accused-at-once.md).

**Wrong guesses.** We suspected the leader, which gives such a node its role back with no hold-down; but the node had asked for that. A story that began the fault just as doors moved did not show the bug in 108 runs, and was not kept.

**Another reader** saw that story fail without the mending, and lost one flow, or its large packets, for 12 s with two nodes, three, and three of which one was dead, at a hold time of 3 s.
No session was lost, but none was without the mending either, so those runs show only that it did no harm.
