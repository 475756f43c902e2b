# Bug 999: a hand-over made the shadow's unconfirmed change permanent

**Who found it.** A tester of upgrades.

**How it showed.** The change was never rolled back, and left the history.

**The cause.** Only the old cluster's history was checked for a pending confirmation.

**The fix.** Both are.

**The test.** `a_cluster_takes_nothing_over_while_its_own_change_is_unconfirmed`, and the case `hand_over_confirms_a_trial`.

**The cost.** None.
