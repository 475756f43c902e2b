# Bug 428: with `ttl_security`, a peer that we had dialled and that reboots is refused until our hold timer runs out

**Who found it.** A tester of the clients.

**How it showed.** A BIRD with graceful restart lost its power, and called 2 s later. 87 calls in 78 s got "connection collision", where the second should succeed.

**The cause.** After the first call we probe the old connection, and only its reset could clear the way. Linux sends that with a TTL of 64, and GTSM rightly drops it.

**The fix.** If nothing but a refused reset has answered the probe, the peer's next OPEN counts as a restart, as it does at once if the peer opened both connections.
The reset ends nothing by itself, and that OPEN has passed GTSM and the password. Any accepted segment on the old connection undoes it.

**The test.** `a_peer_that_has_rebooted_gets_in_although_its_reset_is_refused`, and the case `rebooted_peer_is_refused_under_gtsm`.

**The cost.** None. A takeover between the two calls costs one more call.

**What is left.** A peer without graceful restart, or whose host sends no reset, still waits for the hold timer, as RFC 4271 has it.
