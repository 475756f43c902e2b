# Bug 919: a router is sent a default route to itself

**Found** by a tester of the manual's caveats.

**Seen.** The client that `default_originate.next_hops` names got that route too, against RFC 4271 section 5.1.3.

**Cause.** The originated route had no source, so no peer was left out.

**Fix.** Its next hop counts as its source. That peer gets no default route, like any peer whose own path is best. To give it the table's default instead would tie its route to two policy versions again (bug 904).
Only the session's address is known to be the peer's, so a next hop on another of its interfaces is still sent.

**Cost.** A hand-over from 0.2.0 does not compare the originated route, so that peer keeps the one that it has until its session is cleared.

**Test.** `our_default_route_is_not_sent_to_its_next_hop`, and `default_route_points_at_its_receiver.py`.
