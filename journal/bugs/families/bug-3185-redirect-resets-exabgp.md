# Bug 3185: a redirect to a four-byte AS, or a long flowspec rule, resets ExaBGP despite `software`

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** ExaBGP 4.2 lost five sessions in 10 s.

**The cause.** By reading: `policy/defects.rs` has nothing in flowspec for it.

**What is left.** No fix has been tried. The proposal: Derive that table from generated rules.

**The test.** `redirect_in_a_rule_resets_exabgp.py`, which is expected to fail.
