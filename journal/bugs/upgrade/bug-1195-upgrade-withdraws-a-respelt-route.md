# Bug 1195: a hand-over from 0.2.0 withdrew a route that had spare bits set

**Who found it.** A tester of the fixes to the address families.

**How it showed.** After `upgrade run --allow-differences`, GoBGP lacked a flowspec rule that was never withdrawn.

**The cause.** With the fix of [bug 917](../families/bug-917-spare-bits.md), the releases had different keys for it. The peer was sent the new spelling and then the old one's withdrawal, and took both for one route.

**The fix.** That fix was undone before any release. Now that flowspec clears the bits again, a shadow refuses such a rule.

**The test.** `hand_over_refuses_a_rule_with_spare_bits.py`.

**The cost.** The peer must withdraw the rule before the hand-over.
