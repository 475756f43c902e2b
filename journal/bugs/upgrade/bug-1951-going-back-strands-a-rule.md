# Bug 1951: after going back, a flowspec rule with spare bits could not be withdrawn

**Who found it.** A tester of the fix of [bug 917](../families/bug-917-spare-bits.md), which caused it. No release had it.

**How it showed.** A peer announced a rule with a bit set after its prefix. After a hand-over back to 4833e38c, it withdrew the rule with the same bytes, and the client kept the rule.

**The cause.** The older release was given the cleared rule, and goes by bytes.

**The fix.** A session's journal notes that its peer has set such bits, and the session then `requires` a feature that older releases lack. The log names the peer.

**Not chosen.** Handing the received spelling back makes clients hear a new rule and then the old one's withdrawal, which is [bug 1195](bug-1195-upgrade-withdraws-a-respelt-route.md).

**The test.** `going_back_strands_a_rule_with_spare_bits.py`.

**The cost.** The note lasts as long as the session, so that peer must be disabled to go back.
