# Bug 1013: a new `ttl_security` ended a session by its BFD, unannounced

**Who found it.** A tester of previews and answers.

**How it showed.** BIRD sent TCP with TTL 255 and multihop BFD with 64. `apply` said "No session is reset", and the session ended with "BFD is down".

**The cause.** A session was held against the limit by its TCP alone, but the ingress nodes apply the limit to BFD too.

**The fix.** The journal's record of a BFD session has the TTL of the peer's packets, so `Conduct` has it on any owner. The session is listed under `Resets` with that cause, and its routes count as lost.

**The tests.** `a_ttl_limit_that_bfd_would_not_pass_is_known_to_end_the_session`, in the session's tests of BFD. The case is `ttl_security_ends_a_session_by_bfd.py`.

**The cost.** One byte in a BFD packet between nodes, and a journal record when that TTL changes. After a hand-over the TTL is unknown until the peer's next packet.

**Not chosen.** To exempt a BFD session that is up would keep BGP up, but GTSM would not be in force, and BFD would silently stay down after the next reconnection.
