# Bug 247: a peer's dead routes outlived its End-of-RIB

**Who found it.** A random walk over the connections of one peer, by a tester of graceful restart.

**How it showed.** A peer came back on an older connection, and reset that at once. It then had two restarting sessions, and the routes of one stayed for the whole Restart Time (`two_restarting_sessions`).

**The cause.** The session went from OpenConfirm to Restarting in one parse. It looked for the peer's restarting session, and found itself.

**The fix.** It looks for another than itself. Every session that is established thus ends or inherits the one before.

**The test.** `a_peer_never_has_two_restarting_sessions`.

**The cost.** None.
