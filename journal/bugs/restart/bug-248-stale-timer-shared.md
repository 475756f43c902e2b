# Bug 248: refreshes of one family kept another's stale routes for ever

**Who found it.** A tester of graceful restart.

**How it showed.** IPv6 routes stayed stale for 800 s, while the peer refreshed IPv4 every 100 s (`stale_timer_shared`).

**The cause.** All families had one timer, which each BoRR started again. BoRRs of the same family without an EoRR did the same.

**The fix.** Each family has its own. Every refresh that a later one overtakes keeps its deadline too, in a list (`Overtaken`). Those of one second share an entry.

**The test.** `no_later_refresh_prolongs_the_wait_for_routes_that_are_stale_already`, and the test after it, which replaces an expected failure with three refreshes by ten thousand. The cases are `stale_timer_shared` and `middle_refresh_waits_longer`.

**The cost.** The list has a record of its own (version 8 of the protocol). It has about 360 entries for a family at most, and changes only a few times a second, however many markers come.

**Wrong guesses.** To keep only the oldest overtaken refresh. Of three, the second's routes then went with the third's.
