# Open: bug 110, a node's pause has stalled clients closed

**How it shows.** The budget is 256 MiB, and a feed replaces 12,000 of its 9,000 routes a second, so tombstones are [swept](bug-22-stalled-client-closes-source.md). Nine clients stop reading. After 55 s one node of three pauses for 4 s.
When the clients read on, one got a Cease for "out of resources" from that node (`sweep_while_away`, at ee09c2a). No slow reader had been given up. With a kill, a drain or no fault, all went on.
In `sleepers`, with a fault every ten seconds, five of eleven were closed. That breaks P1 and P6.

**Cause.** By reading only: a node that wakes has heard of no laggard for over 3 s, and sweeps as if there were one, at the horizon. It forgets what the others need, returns to service with those gaps, and is given sessions whose cursors lie in them.

**Fix.** None was tried.
