# Bug 167: one SYN cookie opened a second connection

**How it showed.** In a test of a worker. A connection was opened by a cookie and reset. A late copy of its first ACK then opened another, and we sent a new stream from the same sequence number.
The two can differ, in the OPEN after a change of the configuration or in what follows it (I2), and the second acknowledges less than the first did. That a peer mixes them was worked out and not seen: it must have missed the end of the first.

**Cause.** A cookie is good for as long as its key, which is one to two and a half minutes. Nothing remembered that it had been used, once its session was gone.

**Fix.** The owner keeps the cookies that have opened a session for as long as their keys, and answers them with a reset. A new owner has new keys, so this need not be in the journal.
After 1,024 the key is replaced early, which bounds the set.

**Test.** `a_late_copy_of_a_segment_does_not_redeem_its_cookie_again`, also across a change of keys. It fails without the fix. The early change has no test.

**Cost.** Some 20 KB for a slot at worst. A peer that calls again from the same port with the same initial number, during a flood, is reset. No format changes.
