# Bug 49: `diff` missed sessions that `ttl_security` would end

**How it showed.** Peers with a TTL of 64 wrote their OPEN and first KEEPALIVE as soon as they were connected. `ttl_security` was turned on before their
next KEEPALIVE. `config diff` did not name them, and they timed out.

**Cause.** A session notes the TTL of each segment that brings it data. Data that comes before the handshake has committed goes to the handshake, which noted nothing, and an unknown TTL counts as fit.

**Fix.** The handshake notes it too, also for a SYN cookie, and the session's first record has it. So every session that has had an OPEN knows its TTL.

**Test.** `the_ttl_of_data_that_came_with_the_handshake_is_known`, in `node/src/sessions/slot/tests.rs`, failed before the fix. The case is `ttl_of_first_data`.

**Cost.** None.

**A second reader** read the paths of a handshake and of a cookie, and ran the case again. It held.

**A second reader** tried peers of both IP versions, some with a TTL that fits, and restarted two nodes before any sent a second KEEPALIVE. `diff` named just the eight of twelve that then ended.
