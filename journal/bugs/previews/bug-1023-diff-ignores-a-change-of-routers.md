# Bug 1023: the preview ignored a change of `igp.routers`

**Who found it.** A tester of the connectors.

**How it showed.** `diff` showed no change, and `apply` moved all 1,000 best paths.

**The cause.** Both sides were ranked by the costs in the log, which are those from the old routers.

**The fix.** As for [bug 1017](bug-1017-new-rpki-passes-the-loss-guard.md), the effect is said to be unknown.

**The tests.** `other_igp_routers_cannot_be_tried`, in the API's tests of the loss guard, fails without the fix. The case is `diff_ignores_a_change_of_routers.py`.

**The cost.** Any change of `routers` needs `--allow-loss`, even that of a backup.

**A wrong guess.** The first fix, and its test, covered only the first `routers`. For a change from one router to another no preview ran at all, which the case showed.
