# Open: bug 127, with a hold time of 3 s, a fault that begins as a door moves ends a session

**How it shows.** The story `a_fault_that_begins_as_doors_move_ends_no_session_with_a_hold_time_of_3_s`, and 1 of 100 partial seeds that we ran with that hold time. There are several doors, and one has just left a node.
At about that moment the node's port begins to drop a peer's packets, while probes pass.

**Cause.** The peer may have come through the door that left, or through one that stayed. It [accuses](bug-33-door-deaf-to-peers.md) the moved door's new holder first, which is right when a door goes back to a deaf node.
Here it is wrong, and the second trial comes some 6 s after the fault. A hold time of 9 s outlasts that.

**What was weighed.** No fix was built. A frame does not say which door it was sent to, so the other order fails whenever a door goes back, which is far more common.
Accusing both nodes at once makes them most of three, and the failure detector then waits 2 s.
