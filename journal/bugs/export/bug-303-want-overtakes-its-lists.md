# Bug 303: refreshes brought withdrawals of prefixes that the client never held

**Who found it.** A tester of export.

**How it showed.** While withdrawals were being deferred, refreshes of IPv6 had a client sent withdrawals of hidden IPv4 prefixes (`refresh_repeats_withdrawals`).

**The cause.** A session asked for more as soon as its bytes had committed. After an offer with deferred lists and no bytes that was at once, so its want had the new cursor and the old lists.
If a refresh then voided the answer, export went back to those lists, missed one, and withdrew all that was hidden.

**The fix.** A want waits until the notes beside its cursor have committed too.

**The test.** `no_want_is_left_before_the_last_deferred_withdrawals_have_committed`.

**The cost.** One trip to the standbys after such an offer, as after any other.
