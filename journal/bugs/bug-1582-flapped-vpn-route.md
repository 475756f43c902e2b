# Bug 1582: a VPN route that flapped joined another VPN's position

**Who found it.** A tester of the clients and connectors.

**How it showed.** VPNs with the same addresses had all been given one lower target. The routes of one flapped while a client was not reading. It was then sent 4,000 withdrawals of live routes, and lacked 2,100 after 30 s.

**The cause.** A route that returns was placed beside any route to its prefix with the same lowest target ([bug 1511](bug-1511-former-home-beats-a-sibling.md)), which here was another VPN's.

**The fix.** A tombstone comes before such a guess, as it is kept while some peer may still hold the route there. A displaced sibling with all the same targets still comes first, and a position that is only remembered comes last.

**The tests.** `a_vpn_prefix_that_a_slow_peer_may_still_hold_keeps_its_place`, and the case `flapped_vpn_route_joins_another_vpn`, also with `HOW=newer`. The cases of bugs 1361, 1362, 1410 and 1511 still pass.

**The cost,** by reading. A route that is withdrawn at one PE, appears at another in a different position, and returns to the first while a peer still lags, no longer joins the second. That move then has the gap of [bug 913](bug-913-moved-route-is-withdrawn-first.md).

**What is left,** by reading. A shard's owner that has restarted since the withdrawal may lack the tombstone, and places the route as before.
