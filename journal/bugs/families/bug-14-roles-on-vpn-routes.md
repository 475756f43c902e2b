# Bug 14: roles marked and withheld VPN routes

**How it showed.** Between two eBGP peers with `local_role = "peer"`, a VPNv4 route gained ONLY_TO_CUSTOMER and was kept from the other
(`testing/cases/roles_on_vpn.py`). RFC 9234, section 5, is for IPv4 and IPv6 unicast only.

**Cause.** Import and export applied the role to every family. The reference speaker did the same, so the simulator agreed.

**Fix.** Both ask the family first, and the simulator's checkers take VPN routes as the reference's `for_vpn_routes` has them. A mark that a VPN route comes with is passed on.

**Test.** `roles_neither_mark_nor_refuse_a_vpn_route` and `roles_neither_mark_nor_withhold_a_vpn_route`.

**Cost.** None.

**A second reader** reran the case, and read the changes to the simulator's checkers, which are as strict as before for unicast. Nothing came of it.
