# Bug 393: an unforced `node drain`, or SIGTERM, had slow clients closed

**Who found it.** A tester of the operator's tools.

**How it showed.** 260 clients had stopped reading, which four nodes of 256 MiB could carry. A drain was accepted, and over twenty were closed and held down.

**The cause.** The forecast knew two of the three limits that close peers. Since [bug 289](bug-289-outage-evicts-prompt-readers.md) it left all output out.

**The fix.** Each slot's load has what its slow readers hold, apart from its routes, and `RouteBytes::fits_unread` has their limit. Output for peers that keep up, or are spared as out of reach, still bars nothing.

**The test.** `or_for_what_its_slow_readers_have_not_read`, `slow_readers_are_closed_exactly_where_the_cluster_expects_it`, and the case `drain_closes_slow_readers`.

**The cost.** Slow readers that are near their limit keep a node from going, and lower `failures_tolerated`, until they catch up, `send_hold_time` ends them, or the operator uses `peer clear` or `--force`. Hostile clients can keep that up.
Chunks that they share are counted a little too high. Protocol 9.

**What is left.** Output for prompt peers counts against the same limit, and is not foreseen.
