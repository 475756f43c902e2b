# Bug 1850: an eBGP peer's EVPN and SRv6 routes lost their tunnels

**Who found it.** A tester of `import`.

**How it showed.** A type 3 route lost its PMSI Tunnel and its VXLAN Encapsulation community, and a VPNv6 route its service SID. Neither can forward. FRR passes all three (`imported_ebgp_evpn_loses_its_tunnels.py`).

**The cause.** The filter at the AS border did not know the route's family.

**The fix.** `Family::needs_attribute` lists the internal attributes that belong to each service. They pass in and out, and a malformed one costs the route as it does in iBGP. `attributes.discard` still wins.

**A wrong guess.** Import's cache for changed ROAs seemed to need the family in its key. But a set's id already differs by family, as `two_families_with_equal_attributes_are_each_imported_anew` shows.

**The test.** The case, and the three tests whose names begin with `bug_1850`.

**The cost.** This departs from RFC 9012 section 11, which filters by default on every eBGP session: here, offering the family is the operator's consent.
An eBGP GoBGP 3.10 with a VPN family can now meet [bug 354](bug-354-gobgp-crashes-on-an-srv6-service.md), as an iBGP one can.

**Not chosen.** Having `import` write `attributes.allow` leaves the trap in files written by hand, and opens unicast too.
Labelled unicast still loses its Prefix-SID: it forwards without, and RFC 8669 asks for an explicit setting.
