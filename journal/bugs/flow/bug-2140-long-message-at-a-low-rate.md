# Bug 2140: at a far too low rate, a very long UPDATE outlasts a short hold time

**Seen** by a tester of [the declared rate](../../declared-rate.md), before any release. With `link_mbit = 1`, 60 clients were sent routes of 60,000 bytes.
A client got bytes twice a second, but no whole message for 5.9 s. A router with a hold time of 3 s would have closed the session.

**Cause.** However empty the bucket, a connection may send 4,096 bytes each half second (`tcp/budget/mod.rs`). That is one ordinary message, and a sixteenth of the longest extended one.
So it needs a single route of over 8 KB for each second of hold time, and more waiting clients than the rate serves. The longest takes about 8 s.

**Open.** TCP does not know where a message ends. A larger allowance for all peers that take extended messages, which FRR does by default, would overfill a link that really is so slow, and cost nodes.

**Test.** `wrong_link_rate_ends_nothing.py` with `PAD=60000`, an expected failure.
