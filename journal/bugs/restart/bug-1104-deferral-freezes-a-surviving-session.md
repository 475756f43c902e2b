# Bug 1104: a deferral froze a surviving session

**Who found it.** A tester.

**How it showed.** A client in its first table got nothing more for 55 s.

**The cause.** It counts as new until its End-of-RIB.

**The fix.** That of bug 937 bounds the pause to 15 s.

**The test.** `an_absent_peer_defers_routes_only_briefly`, and the case `deferral_freezes_a_surviving_session`.

**The cost.** None.
