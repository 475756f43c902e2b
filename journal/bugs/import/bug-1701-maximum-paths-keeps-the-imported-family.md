# Bug 1701: `import` stayed in a VPN family where FRR leaves it

**Who found it.** A tester of fixes. It is what was left of bugs 1610 and 1675.

**How it showed.** A typed `frr.conf` ended `address-family ipv4 vpn` with `!`, and went on with `maximum-paths` and a route map. FRR filtered IPv4 with that map. `import` gave it to the VPN and listed no line, so IPv4 routes leaked.

**The cause.** FRR goes back to `router bgp` at a statement that the family lacks. `ends_a_family` did not know which those are for VPN, EVPN and flowspec.

**The fix.** `maximum-paths`, `redistribute`, `aggregate-address`, `table-map` and `distance` end those families. `vtysh -m` of FRR 8.4 agrees for all five, in each of the five families.

**The test.** `a_statement_of_the_unicast_tables_ends_a_vpn_evpn_or_flowspec_family`, and `maximum_paths_keeps_the_imported_family.py`.

**The cost.** None.

**A wrong guess** has been, three times, that the list was complete. It is still a list, and a neighbor's setting that only some families lack, such as `maximum-prefix` under EVPN, was not tried.
