# Bug 2140: at a far too low rate, a very long UPDATE outlasts a short hold time

**Mended.** A tester of [the declared rate](../../declared-rate.md) found it, before any release.

**How it showed.** With `link_mbit = 1`, 60 clients were sent routes of 60,000 bytes.
A client got bytes twice a second, but no whole message for 5.9 s. A router with a hold time of 3 s would have closed the session.

**The cause.** However empty the bucket, a connection could send 4,096 bytes each half second. That is one ordinary message, and a sixteenth of the longest extended one.

**The fix** is that of [bug 3025](bug-3025-crowd-overruns-the-link.md): a connection stays overdue until it has sent the end of a message, however long.

**The tests.** `the_longest_messages_arrive_in_time_at_a_speed_that_is_far_too_low`, and `wrong_link_rate_ends_nothing.py` with `PAD=60000`.

**A wrong guess.** That TCP cannot know where a message ends. Its buffer has whole messages in each piece, so it can read their headers when it must.
