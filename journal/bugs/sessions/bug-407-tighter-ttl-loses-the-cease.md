# Bug 407: a slow reader got no Cease when `ttl_security` was tightened

**Who found it.** A tester, as a lead.

**How it showed.** A client that read 20 KB a second was ended by a tighter `ttl_security`. It never got its Cease (`HOW=ttl slow_peer_gets_no_cease`).

**The cause.** The new limit dropped its ACKs, so nothing more of what lay before the Cease could be sent.

**The fix.** A connection that is closing also takes segments with the very TTL that its peer's data last had.

**The test.** `a_peer_that_a_change_puts_too_far_away_is_heard_until_it_has_its_cease`, and the case.

**The cost.** None. Such a connection has no routes, and what it receives is never parsed.
