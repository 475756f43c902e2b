# Bug 1854: one EVPN route of type 6 cost GoBGP the MACs beside it

**Who found it.** A tester with real routers.

**How it showed.** GoBGP 3.10 held 0 of 20 MACs (`gobgp_loses_macs_beside_a_smet_route.py`).

**The cause.** GoBGP ignores a whole UPDATE that has a route type which it does not know, and routes with equal attributes shared UPDATEs. All withdrawals do.

**The fix.** A codec gives each key a *packing class*, and the encoder never mixes classes in one message. EVPN types 6, 7 and 8 have one each.
So have later BGP-LS types, VPLS auto-discovery and complex flowspec rules, as a precaution: no router was tried with those.

**The test.** The case, and `bug_1854_evpn_types_after_5_share_an_update_only_with_their_own_kind`.

**The cost.** One more call for each route outside unicast, and a sort of lists that have several classes.
