# Bug 252: a takeover lengthened the Restart Time by two seconds

**Who found it.** A tester of graceful restart.

**How it showed.** Routes with a Restart Time of 10 s went after 12 s if their session had moved, and after 78 s if it kept moving (`takeover_adds_two_seconds`).

**The cause.** A new owner dropped the part of the second that had run (I16). The other second is on purpose: a peer whose call was lost in the outage calls again after that long.

**The fix.** That part is one of the `Clocks`, which every copy counts. So the bound of the other timers holds too: however often a session moves, a second lasts for two and a half at most.

**The test.** `a_takeover_lengthens_the_restart_time_by_no_more_than_a_second`.

**The cost.** The record changes (version 7 of the protocol).
