# Bug 1971: a session that ended in a takeover was part of no outage

**Who found it.** The simulator: two of about 300 runs with outages.

**How it showed.** A link beyond the gateway returned just as a node failed. A client reconnected, got End-of-RIB at once, and dropped the routes of a source that had been cut off with it.

**The cause.** Only the owner that had ticked a silent session reported its end as a loss in silence. A successor did not if the peer's reset came before its first tick, or if the end was in the tail that it inherited.

**The fix.** Both take the silence from the timers in the journal. For a peer with BFD, those may show nothing yet, so any end in the tail counts.
A report is still lost if the owner dies after telling the standbys of the commit, and before the report has left.

**The tests.** `a_successor_knows_before_its_first_tick_that_the_peer_is_cut_off`, and the story `an_outage_counts_although_the_owner_dies_as_it_ends_the_clients_session`.
