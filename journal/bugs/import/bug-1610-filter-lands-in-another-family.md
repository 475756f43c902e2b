# Bug 1610: an imported filter landed in another family

**Who found it.** A tester of the operator's tools.

**How it showed.** A hand-written `frr.conf` ended a family with `!`. A later route map filtered IPv4 in FRR and IPv6 in Stratus, so IPv4 routes leaked.

**The cause.** FRR tries a statement that a family lacks in `router bgp`, and stays there. `import` stayed in the family.

**The fix.** A statement that only `router bgp` has ends the family. The list was checked against what `list` prints in eight families of FRR 8.4. A statement that only some families lack, such as `maximum-prefix` under EVPN in 8.4, is still imported where it stands, as `import` cannot tell which a release lacks.

**The test.** `a_statement_of_the_router_ends_a_family`, and the case `imported_filter_lands_in_another_family.py`.

**The cost.** None.
