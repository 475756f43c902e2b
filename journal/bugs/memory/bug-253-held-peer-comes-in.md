# Bug 253: a peer that had just been held down got a second session

**Who found it.** A tester of graceful restart.

**How it showed.** Right after its Cease, a peer sent an OPEN and a route on a spare connection. Clients were sent the route (`held_peer_comes_in`).

**The cause.** Hold-downs were enforced only at a tick, and when a connection opened.

**The fix.** They are also enforced before any input is parsed. The hold-down commits with the Cease, and so before the spare connection can get past its OPEN.

**The test.** `a_peer_that_has_just_been_held_down_gets_no_second_session`.

**The cost.** One look-up for each turn at parsing.
