# Bug 622: a node exited if one thread stalled for seconds while it copied the Loc-RIB

Mended. It was also in 3a013fcf. It first showed by itself, on starved cores: five seconds after its start, a node stopped with "the worker thread is stuck".
`starting_node_fills_a_mailbox.py` holds the deciding thread, with the same result. The node has no work yet, so this costs only another restart.

**The cause.** While the table was being copied, every step counted as work and as the end of a wait (`loc_rib/decisions.rs`).
So the first thread never slept, and each step left a letter for the deciding thread, whose mailbox holds 262,144.

**The fix.** That thread rests while it awaits the copy.

**Not mended.** `show cluster` goes on calling a node `joining` if it died while it joined. That was seen for over two minutes.
