# Bug 3403: the failure of one node's link moved best paths if it had come up late

**Mended.** No release had it. It came with the fix of [bug 3161](bug-3161-cost-stays-too-low.md).

**Who found it.** A tester of the fixes, with BIRD.

**How it showed.** A PE's link to one node came up 33 s after its other one. When it failed later, all clients moved.

**The cause.** One node's fall counted only while it was shown, in case it came from a wrong file.

**The fix.** It stays once it has lasted 10 s. The exceptions for a new prefix and for a late follower are deleted with the rule.

**The tests.** `bug_3403_the_failure_of_a_link_that_came_up_late_changes_no_cost` and `repaired_link_lets_one_node_move_paths.py`.

**The cost.** A wrong low metric that lasts over 10 s stays after its repair, until two nodes show a rise. A missing `krt_rtt` is still outvoted.
