# Bug 3182: a flowspec rule with `!=` resets FRR despite `software`

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** FRR 8.4 reset its session six times in 10 s.

**The cause.** By reading: A rule counts as complex only for its length, terms and offset.

**What is left.** No fix has been tried. The proposal: Send real routers every operator, width and action, and derive the table from that.

**The test.** `not_equal_in_a_rule_resets_frr.py`, which is expected to fail.
