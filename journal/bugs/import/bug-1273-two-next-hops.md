# Bug 1273: an imported IPv6 next hop replaced the IPv4 one

**Who found it.** A tester of the operator's tools.

**How it showed.** An FRR entry set a discard next hop for each IP version. Blackholed IPv4 routes kept their own, and no line was listed.

**The cause.** An entry of FRR's has two next hops, and both became the term's one `next_hop`.

**The fix.** Such an entry becomes two terms, one for IPv4 and one for the other families. BIRD's statements already became separate terms, and a term of Junos's has one next hop.

**The tests.** `an_entry_of_frrs_sets_a_next_hop_for_each_ip_version` fails without the fix. The case is `imported_ipv6_next_hop_replaces_the_ipv4_one.py`.

**The cost.** None.
