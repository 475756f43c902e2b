# Bug 53: a few flapping peers in a crowded slot stalled the feed

**How it showed.** 9,000 addresses of one slot had idle sessions, and 20 more connected and hung up 400 times a second. A node passed 2,600 MiB, and other peers' changes took over 30 s.

**Cause.** Each change sent every node two lists of the whole slot, its sessions and its connections, whether or not the feed had room. The shards compared the list of sessions with the last, pair by pair.

**Fix.** The list of sessions goes whole only after a takeover, or when a node enters service. Otherwise only its changes go, and they are never held back, as routes follow them.
Nothing has to wait for the list of connections, so changes to it merge: a list with more than 64 is followed by a pause of 50 µs for each further one.

**Test.** `a_peer_that_flaps_in_a_crowded_slot_does_not_have_the_whole_slot_listed_each_time`, in `node/src/sessions/slot/tests.rs`. Before the fix, 100 changes in a slot of 1,000 put 2.5 MB into the feed.
In the case `crowded_slot_flaps` the peak is now 145 MiB, and the slowest change takes 0.2 s. Its peers now get through 80 flaps a second, not 400.

**Cost.** The protocol changes: the feed has a new message, `SourceChanges`. In a slot of 9,000 the doors learn of a new connection up to half a second late, and police its packets until then.
A closed connection counts that much longer towards its peer's limit of four. The owner still looks at the whole slot for each batch of changes.

**A second reader** checked by reading that a list which is put off goes out after a later tick, and that a node which enters service gets the whole list of sessions. The case passed again.
