# Bug 1511: a former home still came before a sibling with the same lowest target

**Who found it.** A tester of the fix of [bug 1410](bug-1410-former-home-parts-a-moved-route.md).

**How it showed.** Each PE added a higher target of its site, and one had had the prefixes before. 3,750 of 60,000 moves had a gap (`FAMILY=vpn HOW=returns moved_route_is_withdrawn_first.py`).

**The cause.** Only a sibling with all the same targets came first. That was meant for VPNs which have all been given one lower target.

**The fix.** One with the same lowest target comes first too, unless such routes lie in several homes. No one home would serve them all then.

**The test.** The case. Its unit test went with the index of siblings, which [the order of withdrawals](../../withdrawal-order.md) has replaced.

**The cost.** If just two VPNs use a prefix and have been given the same lower target, a route that returns joins the other's home. A slow client then gets its withdrawal, as in 0.2.0: see [bug 1582](bug-1582-flapped-vpn-route.md).
