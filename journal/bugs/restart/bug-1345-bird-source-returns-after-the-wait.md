# Bug 1345: a BIRD source returns after the wait

**Who found it.** A tester of the fixes. Release 0.2.0 does not wait at all.

**How it showed.** After its hold timer has expired, BIRD takes no connection for 60 s by default. The client got End-of-RIB first, and lacked the routes for 25 s.

**The cause.** The fix of bug 1153 waits only 24 s for a source without a session.

**The fix.** If a peer has long-lived graceful restart, the expiry of our hold timer keeps its routes, also without the N bit. No NOTIFICATION is sent then. BIRD does the same.

**The limit.** A source with neither sends the same bytes in its error wait as one that was shut down, whose routes P3 wants gone in 30 s ([the design](../../end-of-rib-waits.md#a-dead-source-and-a-late-one)).
The client drops its routes until it returns, as it does for longer behind a single BIRD.

**Tried.** For a time each TCP connection of the source counted as a sign of life. That saved a listed BIRD source, and broke P3 ([bug 1513](bug-1513-shut-down-source-keeps-its-routes.md)).
[A patch](../../../experiments/dial-lost-sources.patch) also dialled ranges and passive peers for that sign.

**The test.** `a_peer_with_llgr_and_no_n_bit_keeps_its_routes_at_hold_expiry_and_is_sent_nothing`, and the case `bird_source_returns_after_the_wait`.

**The cost.** A dead peer with LLGR and no N bit keeps its routes at their preference for its Restart Time after the hold time, as one with the N bit does, and then as a last resort for the stale time.
BFD ends them only if the peer sets the C bit, which BIRD does not, or with `bfd.graceful = false`.
