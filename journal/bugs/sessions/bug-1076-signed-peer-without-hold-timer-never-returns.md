# Bug 1076: a signed peer without a hold timer could never return

**Who found it.** A tester of the network.

**How it showed.** After a loss of power, a TCP-MD5 peer with a hold time of 0 was refused at every try, and clients kept its old route.

**The cause.** Each try made us probe the old connection with an old byte. A host sends no reset for a signed segment, and an old byte is no unacknowledged output, so no timer ran.

**The fix.** An unanswered probe runs the send hold timer, as it already did after a takeover. The peer is still refused until `send_hold_time` is over, as RFC 4271 section 6.8 keeps an established session.

**The test.** `without_a_hold_timer_a_probe_must_be_answered_within_the_send_hold_time`, and the case `signed_peer_without_hold_timer_never_returns`.

**The cost.** We also probe after an outage of ours. A peer with a hold time of 0 that stays out of reach for `send_hold_time` after that is now closed.
