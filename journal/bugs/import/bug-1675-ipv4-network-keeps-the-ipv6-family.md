# Bug 1675: an IPv4 `network` did not end an IPv6 family

**Who found it.** A tester of the fixes to `import`.

**How it showed.** The route map after that line filtered IPv4 in FRR and IPv6 in Stratus, so IPv4 routes leaked.

**The cause.** The fix of bug 1610 went by a statement's first words, and IPv6 families have `network` and `aggregate-address` too.

**The fix.** With an IPv4 prefix, they end an IPv6 family.

**Wrong guesses.** That `redistribute ospf` ends an IPv6 family, and that `network` without `rd` ends a VPN one. FRR 8.4 stays in both.

**The test.** `an_ipv4_prefix_ends_an_ipv6_family`, and the case `imported_ipv4_network_keeps_the_ipv6_family.py`.

**The cost.** None.
