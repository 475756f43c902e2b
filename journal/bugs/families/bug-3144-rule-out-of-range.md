# Bug 3144: a flowspec value that is too wide reset BIRD

**Mended.**

**Who found it.** A tester of everyday operations.

**How it showed.** After `route add ipv4-flowspec:…,dport=70000`, every BIRD with flowspec reset its session until the rule was removed. So did a peer's rule with the protocol 17 in two bytes.

**The cause.** Only three components had a greatest width, and no value had a range.

**The fix.** `flowspec/component.rs` has the highest value of each component's field. A peer's value is narrowed to that field when the key is made, and a rule whose value does not fit is dropped and counted. A new own rule is refused, with the component and its range. A saved one is still sent, until `route remove`.

**The test.** `every_component_operator_and_width_is_sent_on_in_a_conforming_form` holds every component, operator and width against a model of what the term matches. `a_mistyped_rule_is_refused_unless_it_is_saved_already` has the own rules, and `mistyped_flowspec_rule_resets_bird.py` a real BIRD.

**The cost.** A rule such as `length=<70000` from a peer is no longer reflected. [Bug 3181](bug-3181-ignored-bits-in-a-rule.md) has what it means for hand-overs.
