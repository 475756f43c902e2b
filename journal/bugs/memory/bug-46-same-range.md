# Bug 46: attackers in a range harmed its honest clients

**How it showed.** `same_range tombstones`: while one session read nothing, addresses came, announced and went, and the range was closed to an honest client
for good. `same_range growth`: addresses filled seven eighths of the share for routes, and an honest client that then announced 20,000 was the largest, and was closed.

**Cause.** The first was [bug 22](bug-22-stalled-client-closes-source.md). In the second, the range took addresses until no room was left for those that it had.

**Fix.** Unseen tombstones are swept, so the range opens again. And a range whose addresses have together added more than is left of the seven eighths gets no more addresses than it has had.
In the case that is so at the 258th, and nobody is closed.

**Test.** `a_range_takes_no_more_addresses_while_there_is_still_room_for_those_that_it_has`, and those of bug 22.

**Cost.** From about 69% of the share, a range that grew into it takes no further address, honest or not. `Feed::CapRange` is new between nodes.

## What no rule can mend

Let 400 addresses connect first and then announce 2,000 prefixes each, and one more announce 20,000, so that the sum does not fit. This is 400 attackers and one honest client, and it is, byte for byte,
400 honest clients and one attacker. Somebody must go, and any rule is wrong in one of the two. Likewise a caller cannot be told from the next attacker before it has
connected. We prefer an established session to a new one. Only `max_prefixes`, or an entry of its own, tells the honest apart.

**Wrong guess.** To close the youngest session first. An attacker need only be early.

**A second reader** read the rule for capped ranges and found no hole. The cases were not run again.

**The case of that limit** is `same_range.py crowd`, which is expected to fail: the honest client got a Cease. To pause it in place of closing it would not help. A pause waits for memory that comes back, and these routes stay,
so its table would never be whole. No other rule is left that the argument above does not cover.
