# Bug 422: a lone survivor said that a change was on a majority of the disks

**Who found it.** A tester of the operator's tools had the lead, and the author tried it.

**How it showed.** One node of five went on alone after `cluster recover`. `peer disable` said "on a majority of the disks", and it was on one.

**The cause.** Nodes that a recovery has given up stay in a lone survivor's configuration, and count towards no majority. The command did not know that.

**The fix.** Until all of them are replaced, a change says that it is not on them, and may be on one disk only. With two survivors or more they are removed, and the old words are true.

**The test.** `a_change_says_so_until_the_nodes_that_a_recovery_gave_up_are_replaced`, and the case `lone_survivor_claims_most_disks`.

**The cost.** The answer to a change has one more field, `saved_by_survivors`.
