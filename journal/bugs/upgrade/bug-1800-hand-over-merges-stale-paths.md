# Bug 1800: a hand-over merged stale paths

**Who found it.** A tester, with `source_returns_changed.py`.

**How it showed.** A peer with ADD-PATH restarted, and returned without it. A hand-over before its End-of-RIB copied one path for each prefix: 20 of 40, or else it was refused as "routes differ".

**The cause.** Routes were written as UPDATEs of the present connection, which has no path ids. Stale IPv4 routes with IPv6 next hops could not be written at all, if the peer had returned without that capability.

**The fix.** Routes that the present connection cannot carry go in a new field, with both capabilities. An older release refuses a session that has such routes, until the peer's End-of-RIB.

**The test.** `bug_1800_stale_routes_keep_what_the_present_connection_cannot_carry`, and the case `hand_over_merges_stale_paths`.
