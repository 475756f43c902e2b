# Bug 70: a flood from its own range kept a new peer waiting

**How it showed.** Unused addresses of a range sent over 200,000 segments a second while two nodes of five restarted. Honest new peers of that range needed up to 8.7 s for a session.

**Cause.** A capture showed that every SYN was answered within milliseconds. What was lost was the peer's ACK, and its OPEN, up to seven times in a row.
A door knows those by their numbers, but only once it has read them. The kernel put them into one queue with the flood, and that queue dropped 2.3 million frames in 30 s.

**Fix.** The first six bits of our initial sequence numbers, cookies too, are a *tag*: a keyed hash of the peer's address and the ports, which is simple enough for the kernel's filter.
Segments that acknowledge a number with the right tag have a queue of their own, which one blind forgery in 64 reaches. The owner of the first slot renews the key every minute, and all others take it from that slot's listing.

**Test.** `the_last_ack_of_a_handshake_shares_its_queue_with_little_of_a_flood_from_its_range`, in `stratus/src/filter/tests.rs`, runs the program in the kernel, and failed without the fix.
In three runs of `flood_from_own_range`, one peer of over 150 needed 1.2 s, and no other over 0.2 s.

**Cost.** Two more queues, and some 130 instructions in the filter, which is now near its limit. No format changes. Six of a cookie's 25 secret bits now rest on a weaker hash.

**What it does not do.** Whoever really has an address is told its tags. Up to four such addresses are kept apart as noisy ones, but more can fill the new queue. A flood of more SYNs than a core answers still drops real ones.

**A second reader** ran the case again, and saw the test fail without the fix. At some 500,000 packets a second, up to one peer in ten needed 1.1 s and one 2.1 s, with the change below or, but for that one, without it. Strangers are dropped before the tag is looked at, and a signed handshake has the same numbers; both were only read.
**The fix had weakened cookies.** The key lasted as long as the generation. So whoever had once seen a SYN-ACK for some address and port could from then on guess its cookie in 2^18 tries, where 2^24 are promised, and a peer had months to work on the weak hash.
Now the key changes with the cookies' own, unless the first slot moves more often than that. `tags_are_the_same_in_all_slots_and_last_no_longer_than_cookies`, in `door/tests.rs`, fails without that.

**Another second reader** found that a handshake which was under way at such a change lost its queue, with all its retransmissions, against P6. A door's policer had always forgotten it too.
Now the door and the filter also know the key before, for 10 s. `so_does_the_last_ack_of_a_handshake_that_began_under_the_key_before` and `so_it_does_just_after_the_tags_have_changed_…` fail without that.
For those seconds one blind forgery in 32 reaches the queue. It takes 50 more of the Bloom filters' words. No format changes.

On real processes, under `routed` and `link`, 390 peers connected during a flood of about 400,000 packets a second in both IP versions, half of them over IPv6 and half signed. The first slot's owner was restarted just as the tags had changed.
No session ended, and no attempt failed. By reading: no established session uses these keys, and an idle cluster lists each slot once a minute, as before.
If that owner dies when only some nodes have its new key, their slots change keys twice in a row. A cookie from just before then draws a reset, and its peer dials again, as P1 allows before an OPEN is acknowledged.

**A third reading** of the key before, with no run but the filter's tests, found nothing.
