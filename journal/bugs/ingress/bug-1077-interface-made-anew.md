# Bug 1077: an interface that was deleted and created again ended the node

**Who found it.** A tester of the admitted faults, from what was left of bug 471.

**How it showed.** The peer interface was rebuilt on all machines at once. Every node exited, and 12 of 12 sessions ended (P8).

**The cause.** Packet sockets are bound to an interface's index, and Linux refuses to bind a member of a fanout group again.

**The fix.** The node treats the time without an interface as a lost carrier. Once one of that name is up, a short-lived thread opens all queues anew, puts each under the old one's file descriptor
with `dup3`, and registers it with its reader (`packets/attachment.rs`). Sockets are now shared and never cloned, so each has one descriptor. The filter is then installed again.
The kernel is asked which interface a socket is on, because a new one can have the old one's index. That case used to leave the node deaf for good.

The same mistake was in two more places, hidden by the exit: the gateways' pins now look the index up each time, and BMP's socket is opened again within two seconds.

**The option not taken.** Sending new sockets to every thread needs a new message for each of four kinds of thread.

**The test.** `the_sockets_follow_an_interface_that_is_created_again`, and the case `interface_made_anew_ends_all_sessions`.

**The cost.** One more system call at each tick of steering.
