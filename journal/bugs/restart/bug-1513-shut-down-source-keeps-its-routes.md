# Bug 1513: a source that was shut down keeps its routes

**Who found it.** A tester of the fix of [bug 1345](bug-1345-bird-source-returns-after-the-wait.md), which caused it. Release 0.2.0 does not have it.

**How it showed.** A BIRD source's session was disabled during an outage. A client of the same outage kept its routes for `deferral_time`, 180 s, against P3's 30 s.

**The cause.** That BIRD has another neighbour, so it accepts our connections and closes them. That counts as a sign of life.

**The fix.** A TCP connection is no sign of life. The routes go after 24 s.

**Tried.** Counting connections only for 60 s, BIRD's default `error wait time`, ended the routes after 84 s. In those 60 s a BIRD in its error wait does just the same: it accepts, sends no BGP message, and closes.

**The test.** The case `shut_down_source_keeps_its_routes`.

**The cost.** The limit of bug 1345 now holds for listed sources too.
