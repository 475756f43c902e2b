# Bug 167: one SYN cookie opened a second connection

**How it showed.** In a test of a worker. A connection was opened by a cookie and reset. A late copy of its first ACK then opened another, and we sent a new stream from the same sequence number.
The two can differ, in the OPEN after a change of the configuration or in what follows it (I2), and the second acknowledges less than the first did. That a peer mixes them was worked out and not seen: it must have missed the end of the first.

**Cause.** A cookie is good for as long as its key, which is one to two and a half minutes. Nothing remembered that it had been used, once its session was gone.

**Fix.** The owner keeps the cookies that have opened a session for as long as their keys, and answers them with a reset. A new owner has new keys, so this need not be in the journal.
After 1,024 the key is replaced early, which bounds the set.

**Test.** `a_late_copy_of_a_segment_does_not_redeem_its_cookie_again`, also across a change of keys. It fails without the fix.

**Cost.** Some 20 KB for a slot at worst. A peer that calls again from the same port with the same initial number, during a flood, is reset. No format changes.

**A second reader** wrote `spent_cookies_replace_their_key_early_and_none_is_good_again`, for the slot that makes the tags and for another. The key changes by the 1,024th cookie, an honest cookie outlasts that, and a sample of the spent ones stays refused. The rest was only read. A cookie counts only once it has opened a session, so blind forgeries spend next to nothing. An honest cookie is spoilt if its key changes twice before it comes back. For that, a permitted peer must open over 1,024 sessions in each of the victim's round trips, in the victim's slot or in the one that makes the tags, and flood it with SYNs too. No rate limited the early changes, which became [bug 176](bug-176-spent-cookies-spoil-others.md). A spent cookie is known by its number alone, so about one honest cookie in 16,000 is reset while both sets are full, and its peer calls again.
