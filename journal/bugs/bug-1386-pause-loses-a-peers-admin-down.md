# Bug 1386: a pause lost a peer's AdminDown

**Who found it.** A tester of the fixes to the network and BFD.

**How it showed.** Eight live peers were closed for BFD.

**The cause.** The fix of bug 1234 took only Up from a suspended node.

**The fix.** AdminDown passes too.

**The test.** `pause_loses_a_peers_admin_down.py`.

**The cost.** A late AdminDown can still disturb BFD that is up again. The paused node's own sessions still end, as before (`OWN=1`).
