# Bug 1026: a peer whose memberships are awaited is said to lag

**Found** by a tester who checked a record of clients' requests.

**Seen.** Its lag grew by the second, and `why` said `not-yet-sent` of a route that it held.

**Cause.** A family whose export rejects all keeps no view. Until its End-of-RIB, that looks like a first table which has not begun.

**Fix.** Such a family keeps the present view for as long as its End-of-RIB is deferred, be that for memberships or for our own restart. No route is read for the first.

**Test.** `a_peer_that_is_owed_only_end_of_rib_of_an_empty_table_is_not_behind`, and `prompt_peer_is_said_to_lag.py`.
