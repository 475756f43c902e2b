# Bug 70: a flood from its own range kept a new peer waiting

**How it showed.** Unused addresses of a range sent over 200,000 segments a second while two nodes of five restarted. Honest new peers of that range needed up to 8.7 s for a session.

**Cause.** A capture showed that every SYN was answered within milliseconds. What was lost was the peer's ACK, and its OPEN, up to seven times in a row.
A door knows those by their numbers, but only once it has read them. The kernel put them into one queue with the flood, and that queue dropped 2.3 million frames in 30 s.

**Fix.** The first six bits of our initial sequence numbers, cookies too, are a *tag*: a keyed hash of the peer's address and the ports, which is simple enough for the kernel's filter.
Segments that acknowledge a number with the right tag have a queue of their own, which one blind forgery in 64 reaches. The key follows from the generation's secret, so all nodes have it.

**Test.** `the_last_ack_of_a_handshake_shares_its_queue_with_little_of_a_flood_from_its_range`, in `stratus/src/filter/tests.rs`, runs the program in the kernel, and failed without the fix.
In three runs of `flood_from_own_range`, one peer of over 150 needed 1.2 s, and no other over 0.2 s.

**Cost.** Two more queues, and some 130 instructions in the filter, which is now near its limit. No format changes. Six of a cookie's 25 secret bits now rest on a weaker hash, whose key lasts as long as the generation.

**What it does not do.** Whoever really has an address is told its tags. Up to four such addresses are kept apart as noisy ones, but more can fill the new queue. A flood of more SYNs than a core answers still drops real ones.
