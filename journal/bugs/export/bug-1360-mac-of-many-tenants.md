# Bug 1360: a MAC that many tenants use was withdrawn before its new route

**Who found it.** A tester of the fixes to export.

**How it showed.** With one MAC in 16 VLANs, 5,574 of 16,000 moves left a slow client without a route.

**The cause.** The fix of [bug 913](bug-913-moved-route-is-withdrawn-first.md) indexed a MAC without its targets. The first 16 routes took one home, and their successors found that entry full.

**The fix.** A MAC is indexed by its targets too.

**The test.** `mac_of_many_tenants_is_withdrawn_first.py`. Its unit test went with the index of siblings, which [the order of withdrawals](../../withdrawal-order.md) has replaced.

**The cost.** 13 to 30 bytes more for each target of a MAC.
