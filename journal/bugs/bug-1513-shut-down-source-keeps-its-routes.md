# Bug 1513: a source that was shut down keeps its routes

**Who found it.** A tester of the fix of [bug 1345](bug-1345-bird-source-returns-after-the-wait.md), which caused it. Release 0.2.0 does not have it.

**How it showed.** A BIRD source's session was disabled during an outage. A client of the same outage kept its routes for `deferral_time`, 180 s, against P3's 30 s.

**The cause.** That BIRD has another neighbour, so it accepts our connections and closes them. That counts as a sign of life.

**The fix.** In part. A connection that leads to no session is a sign of life only for 60 s from the client's return, which is BIRD's default `error wait time`. The routes now go after 84 s, against 25 s if the source does not listen.

**Why the rest cannot be fixed beside bug 1345.** In those 60 s, a BIRD in its error wait does just the same: it accepts, sends no BGP message, and closes. One run wants the routes gone by 30 s, and the other wants them kept.
So to take such a close for the source's answer would undo the fix of bug 1345 altogether.

**Why that fix stays.** Bug 1345 drops a live source's routes after every such outage, with BIRD's defaults. This one takes a shutdown during the outage too, and `stratus peer disable` ends it. The same wait also delays other withdrawals that the client has missed, until the source is back.
To choose the other way, delete `Feed::Connected`.

**Not chosen.** To count the 60 s from the end of the source's session would keep P3 after long outages. But the error wait may begin only as the outage ends, as when the source was paused.

**The test.** `a_source_is_awaited_while_it_takes_connections_but_only_for_its_idle_hold_time`, and the case `shut_down_source_keeps_its_routes` with `PATIENCE_S=100`. Without that, the case is expected to fail.

**The cost.** BIRD doubles its wait after a second error within five minutes. The client then drops that source's routes until it returns, as in release 0.2.0 (read).
