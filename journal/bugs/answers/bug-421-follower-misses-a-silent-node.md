# Bug 421: `events --follow` did not say that a node had fallen silent

**Who found it.** The author, who tried a lead that had only been read.

**How it showed.** A follower had begun, and then a node's main thread hung. One of its sessions ended, and for 15 s the follower showed nothing.

**The cause.** The fix of [bug 406](bug-406-events-omit-a-silent-node.md) looked for silent nodes only at the start of a listing.

**The fix.** Nodes compare their events every 10 s anyway. One in service that has been asked in vain for a second is named to each follower, once for each silence.

**The test.** `a_follower_is_told_once_of_each_silence_of_a_node_in_service`, and the case `follower_misses_a_silent_node`.

**The cost.** None. Where nothing else happens, the line comes up to 12 s late.
