# Bug 173: a change of the configuration missed what was on its way

**How it showed.** In tests of a slot, which put the change between two steps. None was seen on real processes.

- A peer ended its handshake without a signature, with its OPEN and KEEPALIVE, just before its group got a password. The session was established all the same, and counted as signed. With a hold time of 0 nothing ended it.
- We were dialling a peer when its password was added. The next SYN was signed and answered, but the connection left no room for the signature, so full segments were 20 bytes too long. This needs no luck, as a peer that does not answer is dialled nearly all the time.
- `ttl_security` was tightened before the TTL of a session's first data had committed. The session was established, and went on until its hold timer.
- `max_prefixes` was lowered while a restarted peer's new session was taking the routes of its old one. Neither was ended, until the peer's next announcement.

**Cause.** A change was held against each session's committed state, once. A handshake is no session yet, and got the terms of the moment at which it was proposed. A record in the journal is not yet state.

**Fix.** A change drops the handshakes whose terms it alters. A TTL is judged again when it commits, and so are inherited routes if a change came in between.

**Tests.** `a_new_password_lets_in_no_call_that_came_without_it`, `a_call_of_ours_across_a_new_password_leaves_room_for_the_signature`, `nor_does_a_tighter_ttl_security_let_in_one_from_afar`
and `a_limit_that_falls_while_a_peer_takes_its_routes_back_ends_its_session`. Each fails without the fix.

**Cost.** After such a change, a peer is dialled up to 5 s later. No format changes.

**A second reader** found new harm. If the peer had begun a graceful restart when its TTL committed, the session was ended, although `diff` judges no TTL of such a peer and had not named it.
Now only a session with a connection is judged (`a_tighter_ttl_security_spares_a_peer_that_has_just_begun_to_restart`). The four tests above fail on the old code, and the audit's `diff`, `keys` and `limit` passed on real processes with the first fix.
Only read: cookies across a new password, and routes that are inherited during a takeover.

**Another reader** saw the test of that mending fail without it, and moved the slot at each step around a tighter `ttl_security`. No peer from afar got in (`nor_does_it_if_the_slot_moves_around_the_change`), and a restarting one was still spared.
