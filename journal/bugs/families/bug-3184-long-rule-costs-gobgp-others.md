# Bug 3184: one long flowspec rule costs GoBGP the others in its UPDATE

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** It held none of 20 rules that it can read.

**The cause.** By reading: All complex rules are one packing class.

**What is left.** No fix has been tried. The proposal: Give each cause a class, or each long rule an UPDATE.

**The test.** `long_rule_costs_gobgp_another.py`, which is expected to fail.
