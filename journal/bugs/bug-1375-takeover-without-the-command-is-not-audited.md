# Bug 1375: a takeover without the command is not audited

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** `upgrade run` died at the commit, and the new cluster's trail had no takeover (one run).

**The cause.** The node then submits that step itself, past the fix of bug 1006.

**The fix.** Not tried.

**The test.** `takeover_without_the_command_is_not_audited.py`, which is expected to fail.
