# Bug 1972: a late client's wait for a restarting source ends with the first peer's

**Open.** The simulator found it, with a `deferral_time` of 30 s.

**How it shows.** After one outage, peers return one by one for longer than `deferral_time`. A restarting source is back and holds its table until End-of-RIB. A client that returned 13 s ago gets End-of-RIB together with that source, and drops its routes.
The manual counts the wait from each peer's own return.

**The cause.** `Sources::note_whole` takes a source that holds its table back for done once the outage's *first* peer has waited for `deferral_time`. The source then leaves the outage for the later clients too.

**The test.** `a_late_client_waits_for_a_restarting_source_although_another_peer_has_waited_for_long` is an expected failure.
