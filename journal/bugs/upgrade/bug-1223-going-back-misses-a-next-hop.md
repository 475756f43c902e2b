# Bug 1223: going back to 0.2.0 missed the next hop of memberships

**Who found it.** A tester of the fix of [bug 923](../export/bug-923-membership-next-hop.md), which caused it.

**How it showed.** No route was said to differ, and 0.2.0 then listed an IPv4 next hop for a PE that held an IPv6 one.

**The cause.** The command of 0.2.0 decodes each session's terms to name the classes that are compared, and so dropped our new field.

**The fix.** The fact now travels as an entry of a list that 0.2.0 passes on. The default membership, which no table has, is corrected as in [bug 919](../export/bug-919-default-points-at-its-receiver.md).

**The test.** A hand-over with 0.2.0 is now refused: `hand_over_refuses_0_2_0.py`.

**The cost.** Going back with reflected memberships on IPv6 sessions needs `--allow-differences`.

**Wrong guesses.** Deriving the fact from the peer's address would make the upgrade from 0.2.0 need that option too.
