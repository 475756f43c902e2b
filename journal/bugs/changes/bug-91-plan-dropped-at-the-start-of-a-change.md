# Bug 91: a client's plan was dropped again and again at the start of a change

**How it showed.** In a test for [bug 89](../answers/bug-89-listing-during-a-change-of-policy.md), half of the shards were read again before a client was served, and it never caught up. We have not seen it on real processes.

**Cause.** When a policy version begins, a cursor is only given its group's new name. A pull that had to wait for a plan threw that away. The next trim then found no cursor for the plan, and dropped it. So a
plan that took longer than 250 ms began again until the change was over.

**Fix.** Such a pull moves the cursor to its new name.

**Test.** `a_big_pass_at_the_start_of_a_change_outlasts_trims`.

**Cost.** One empty offer for each such client.

**A second reader** read the change. Nothing came of it.
