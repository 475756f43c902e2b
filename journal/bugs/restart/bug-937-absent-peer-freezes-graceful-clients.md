# Bug 937: an absent peer froze graceful clients

**Who found it.** A tester.

**How it showed.** They had no route after 45 s.

**The cause.** Routes and End-of-RIB had one timer.

**The fix.** Routes wait 15 s at most. See [the design](../../end-of-rib-waits.md).

**The test.** `an_absent_peer_defers_routes_only_briefly`, and the case `absent_peer_freezes_graceful_clients`.

**The cost.** A later source's best path is replaced until it returns.
