# Bug 1583: an old AdminDown excused a dead router

**Who found it.** A tester of clients and connectors. The fix of [bug 1386](bug-1386-pause-loses-a-peers-admin-down.md) caused it.

**How it showed.** Routers switched BFD off during a drain, came up again, and died within 5 s. Four of twelve kept their routes for the hold time.

**The cause.** The former ingress node sees no later packet, so it went on repeating the AdminDown, and the owner could not tell its order.

**The fix.** The repeat carries its age. The owner ignores it if the peer has provably been up since: it has completed a handshake, or answered the poll with which a successor begins.
A plain Up proves nothing, as a paused ingress node may have kept it.

**The test.** `an_admin_down_from_before_the_router_was_last_up_excuses_no_silence`, and the case `old_admin_down_excuses_a_dead_router`.

**The cost.** A new field between nodes.

**What is left** (read). The age counts from when the ingress node reads the packet. One that has lain in a paused node's socket can so still pass for news, for 5 s.
