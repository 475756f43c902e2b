# Bug 990: sessions moved to a cluster without ROAs

**Who found it.** A tester of upgrades.

**How it showed.** The old cluster had no IGP costs, and the new one no ROAs. The hand-over succeeded, and the next invalid route was reflected.

**The cause.** One flag stood for every kind of fact, so any lack of the old cluster excused every lack of the new.

**The fix.** The status names the kinds that are held and lacked. A lack is excused only by the same lack, and shards that are still deciding never are.

**The test.** `a_lack_is_excused_only_by_the_same_lack` checks the rule. The case `hand_over_without_roas` fails without the fix.

**The cost.** 0.2.0 names no kinds. If it lacks something, it excuses only IGP costs as the old cluster, and as the new one is given sessions only by a cluster
that has neither ROAs nor costs.
