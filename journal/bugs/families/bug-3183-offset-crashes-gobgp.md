# Bug 3183: a flowspec rule with an IPv6 offset crashes GoBGP despite `software`

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** GoBGP 3.10 panicked, and again after its restart.

**The cause.** By reading: No flowspec rule is withheld from it.

**What is left.** No fix has been tried. The proposal: Withhold rules with an offset, unless they have GoBGP's own form.

**The test.** `rule_with_an_offset_crashes_gobgp.py`, which is expected to fail.
