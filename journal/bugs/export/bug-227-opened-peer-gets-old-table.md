# Bug 227: a peer that was given its first export policy was sent a route that no configuration allowed it

**Who found it.** A tester of changes of the configuration.

**How it showed.** Nine of nine established peers got the route, from a first table that others had just taken (`opened_peer_gets_old_table.py`).

**The cause.** That of [bug 211](bug-211-cached-table-of-old-policy.md), for sessions that are not new.

**The fix.** The same.

**The test.** `nor_is_it_served_to_a_peer_that_is_given_its_first_routes`.

**The cost.** None beyond that of bug 211.
