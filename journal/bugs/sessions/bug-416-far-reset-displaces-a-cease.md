# Bug 416: a forged reset took the Cease from a peer that was disabled in a takeover

**Who found it.** The simulator, at seed 746.

**How it showed.** A peer with `ttl_security` was disabled just as its owner crashed. The new owner reset the connection before the Cease had left, and the peer waited out its hold time.

**The cause.** A forged reset from too far away had been refused, and was still in the door's replay buffer. The new owner no longer found the peer in the configuration, so it knew no limit, and took that reset.

**The fix.** Without the peer's settings, a reset counts only if its TTL is no lower than that of the peer's data.

**The test.** `a_reset_from_further_away_than_its_data_takes_no_cease_from_a_peer_that_is_not_configured`, and that seed.

**The cost.** Such a connection may be kept for its 30 s although its peer has reset it.
