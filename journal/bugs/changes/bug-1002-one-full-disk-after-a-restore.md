# Bug 1002: one full disk after a restore was called a majority

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** Every change was refused "because a majority of the nodes cannot save", and nothing named the node.

**The cause.** A new cluster's first record must be on every disk, and the refusal knew only the usual rule.

**The fix.** The fix of bug 974 already shows the node as `unsaved`, and keeps `wait --redundant` waiting. The refusal now gives the true rule, and names the node.

**The test.** `a_new_cluster_names_the_one_disk_that_holds_its_changes_up`, and the case `one_full_disk_bars_changes_after_a_restore`.

**The cost.** None. Changes still wait for that disk, as one that has never had the record would be a second bad disk.

**Wrong guesses.** To name all that have not saved. The node on which the cluster was created saves last, by design.
