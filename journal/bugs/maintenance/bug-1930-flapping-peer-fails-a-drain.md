# Bug 1930: one flapping peer failed a drain

**Who found it.** A tester of [the peer check](../../peer-check.md), before its release.

**How it showed.** One peer of 201, with a hold time of 90 s, was deaf for four seconds in every six. `node drain` failed after 14 s, and a node exited 74 s after SIGTERM.

**The cause.** Any silent peer starts an ingress failover, and the check gave up at the first second of silence after that. The haste is needed only for short hold times.

**The fix.** In the second attempt, silent peers get an eighth of what the shortest of their hold times has beyond 10 s, and 10 s at most. A peer that answers meanwhile has been heard without the node.
The first attempt stays quick, or every dead peer would cost those seconds too.

**The cost.** Behind a real filter, peers go unheard for that much longer in each attempt but the first.

**The test.** The case `dying_peers_bar_a_departure.py`, with `flap`.
