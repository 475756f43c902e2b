# Bug 1801: a second outage ended the routes that an absent client had kept

**Who found it.** A tester.

**How it showed.** A source and a client timed out behind one link. Only the source returned, and the link failed again. Then the client returned first, and got End-of-RIB with none of its 100 routes.

**The cause.** A source left its outage once its table was whole, although the client was still away. Its next loss began an outage of its own.

**The fix.** An outage remembers its former sources, also through a hand-over. One that falls silent again is awaited again.

**Not chosen.** To join every lost source to every outage that has an absent client. One dead client would then chain all outages together.

**The test.** `a_client_that_stays_away_waits_for_a_source_that_was_back_and_is_lost_again`, and the case `second_outage_ends_kept_routes`.
