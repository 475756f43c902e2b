# Bug 193: two trials of doors ended together, and the door went back to the node that lost the flow

**How it showed.** Seed 720 of the simulator lost a session, once the fix of [bug 160](bug-160-cut-off-with-unparsed-input.md) had shifted its timing. Three nodes had several doors each, and one node lost one peer's flow on its way in.

**The causes.** Doors had just moved, so the peer first accused a sound node, and then the right one. That left one node of three with doors. Each of the two found itself needed, both came back within 80 ms, and the
doors were shared out as before. Once the door did stay away, the peer's data was still missing, as its TCP had backed off to 8 s. We had allowed for that only after its first silence, so it accused the sound node again, and the same followed.
It got no data through in 22 s.

**The fix.** A node whose doors have just left waits 0.75 s before it comes back, unless no node is left, so the earlier trial gives way first. And a peer that is heard after another silence gets as long again to resend as its data has been missing.

**The tests** are `of_two_trials_that_leave_one_node_the_earlier_gives_way` and `a_peer_that_was_unheard_twice_gets_time_to_resend`. Seed 720 passes with the fix, at the timing at which it failed.

**The cost.** With two nodes in service, an accused one is without doors for 0.75 s, and not for 60 ms.

**Wrong guesses.** We suspected the leader, which gives such a node its role back with no hold-down; but the node had asked for that. A story that began the fault just as doors moved did not show the bug in 108 runs, and was not kept.
