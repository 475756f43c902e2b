# Bug 1690: beside a stalled client, a route that moved back to its PE had a gap

**Who found it.** A tester of the fix of [bug 1582](bug-1582-flapped-vpn-route.md).

**How it showed.** Routes whose target had once been renumbered moved to another PE and back, while one client did not read. Over 21,000 of 30,000 moves left another, slow client without a route for 2 s.

**The cause.** That fix returned a route to its tombstone, although a sibling lay elsewhere. We had taken tombstones for brief, but one stalled client keeps them for all.

**The fix.** It was undone.

**The test.** The case `stalled_client_parts_a_moved_route`.
