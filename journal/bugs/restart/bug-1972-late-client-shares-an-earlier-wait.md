# Bug 1972: a late client's wait for a restarting source ends with the first peer's

**Who found it.** The simulator, with a `deferral_time` of 30 s.

**How it showed.** After one outage, peers returned one by one for longer than `deferral_time`. A restarting source was back and held its table until End-of-RIB. A client that had returned 13 s before got End-of-RIB together with that source, and dropped its routes.

**The cause.** `Sources::note_whole` took a source that held its table back for done once the outage's *first* peer had waited for `deferral_time`. The source then left the outage for the later clients too.

**The fix.** Only the source's own history counts. A paused table is done once the source has had our End-of-RIB for 4 s and has been idle for 24. Until then the source stays in the outage, also if its own wait is over.

**Tried.** To drop only the test of `deferral_time`. That passed the first story, but failed in 24 of 140 runs with other times of return, in which the source's own wait ends shortly before the first peer's. The second story has four of those.

**The test.** `a_late_client_waits_for_a_restarting_source_although_another_peer_has_waited_for_long`, and `…_whose_own_wait_ends_with_the_first_peers`.
