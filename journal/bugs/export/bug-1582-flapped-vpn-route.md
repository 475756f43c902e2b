# Bug 1582: a VPN route that flapped joined another VPN's position

**Who found it.** A tester of the clients and connectors.

**How it showed.** VPNs with the same addresses had all been given one lower target. The routes of one flapped while a client was not reading. It was then sent 4,000 withdrawals of live routes, and lacked 2,100 after 30 s.

**The cause.** A route that returns was placed beside any route to its prefix with the same lowest target ([bug 1511](bug-1511-former-home-beats-a-sibling.md)), which here was another VPN's.

**The fix.** A route that returns always gets its former home. [Export keeps the order](../../withdrawal-order.md) of a move, so placement no longer has to.

**An earlier attempt.** [A tombstone came before that guess](../../../experiments/tombstone-first.patch), as it is kept while some peer may still hold the route there.
Both forms of the case passed, and so did those of bugs 1361, 1362, 1410 and 1511. But it caused [bug 1690](bug-1690-stalled-client-parts-a-moved-route.md).

**Why no narrower form was kept.** To let a sibling with all the same targets win would mend that case, but not where each PE adds a target of its site. There a route returns, with a tombstone, beside one that shares only its lowest target, exactly as here.
Only the history differs: here the two were live together before. The index of siblings does not know that.

**The test.** `a_vpn_route_returns_to_its_place_whatever_lies_elsewhere`, and the case `flapped_vpn_route_joins_another_vpn`, also with `HOW=newer`.
