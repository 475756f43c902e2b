# Bug 1422: `diff` said that a peer loses 18446744073709551615 prefixes

**Who found it.** A tester of the core with mixed features.

**How it showed.** `apply` refused to set `rt_constrain.send`, as a peer's default membership took the place of our own.

**The cause.** The preview counted our own default routes, but not our default membership, and then took one off for it.

**The fix.** It counts all that `own_key` names, as listings do.

**The test.** The case `diff_loses_minus_one_membership.py`.

**The cost.** None.
