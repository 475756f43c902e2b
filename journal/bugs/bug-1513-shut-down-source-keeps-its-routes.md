# Bug 1513: a source that was shut down keeps its routes

**Who found it.** A tester of the fix of [bug 1345](bug-1345-bird-source-returns-after-the-wait.md), which caused it. Release 0.2.0 does not have it.

**How it showed.** A BIRD source's session was disabled during an outage. A client of the same outage kept its routes for `deferral_time`, 180 s, against P3's 30 s.

**The cause.** That BIRD has another neighbour, so it accepts our connections and closes them. That counts as a sign of life.

**The fix.** None is possible beside that of bug 1345. For the first 60 s, a BIRD in its error wait does just the same, and sends no BGP message either. One run wants the routes gone by 30 s, and the other wants them kept.
That argument covers only those 60 s of the 180. A shorter limit for a source that only takes connections is possible, and was not built. It would still miss P3, and would bring bug 1345 back after a second outage, as BIRD doubles its wait up to 300 s. Lowering `deferral_time` makes the same trade.

**Why that fix stays.** Bug 1345 drops a live source's routes after every such outage, with BIRD's defaults. This one takes a shutdown during the outage too, and `stratus peer disable` ends it. The same wait also delays other withdrawals that the client has missed, until the source is back.
To choose the other way, delete `Feed::Connected`.

**The test.** The case `shut_down_source_keeps_its_routes`, which is expected to fail.
