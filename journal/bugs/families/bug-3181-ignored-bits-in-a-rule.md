# Bug 3181: bits that a receiver must ignore were passed on, and reset BIRD and FRR

**Mended.**

**Who found it.** A tester of real routers.

**How it showed.** One client's rule had the AND bit on its first operator. BIRD and FRR reset their sessions for as long as it existed.

**The cause.** Operators and values went into the key as they came.

**The fix.** The key has none of the bits that RFC 8955 has a receiver ignore: the first AND, the reserved bits of operators, and those beyond DSCP, the fragment flags and the TCP flags. A test for *all* of some TCP flags that include the data offset can never hold, so clearing those would widen it. That rule is dropped.

**Not chosen.** Clearing the bits only on the way out. Two keys would then be one rule at the client, and the withdrawal of either would remove it.

**The test.** The test of [bug 3144](bug-3144-rule-out-of-range.md), and `ignored_bits_in_a_rule_reset_routers.py`.

**The cost.** As with [bug 1195](../upgrade/bug-1195-upgrade-withdraws-a-respelt-route.md), a hand-over from 0.3.0 is refused while a peer announces such a rule. A session that has sent one `requires` the feature `flowspec-terms`, so it cannot go back.
