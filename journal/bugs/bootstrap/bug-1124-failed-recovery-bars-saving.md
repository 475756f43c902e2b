# Bug 1124: a recovery that failed left its node unable to save

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** Root's command failed on a full disk. With room again, every change was still refused.

**The cause.** It left a `state.new` that root owned, which the node then could not open.

**The fix.** A file that is left is removed first.

**The test.** `what_a_failed_save_has_left_is_not_opened_again`, and the case `failed_recovery_leaves_a_node_unable_to_save`.

**The cost.** None.
