# Bug 1156: disabled BFD expired at the peer

**Who found it.** A tester of this round's fixes.

**How it showed.** BIRD closed after 5 s of loss towards it, or after a crash of the cluster.

**The cause.** Its own BFD stays up, with the detection time that we had given it.

**The fix.** After a crash it is answered. Once BFD is disabled we send a Detect Mult of 255, so the peer waits 127 s by default. That is longer than the default hold time. A longer loss under a longer hold time still ends the session.

**The test.** `once_bfd_is_switched_off_the_router_bears_our_silence_for_two_minutes`, and the case `disabled_bfd_expires_at_the_peer`.

**The cost.** None.

**Wrong guesses.** AdminDown: BIRD 2.0.12 closes its session for that at once. A longer interval was not built, as one late packet with the old timers would let the peer expire before our next.
