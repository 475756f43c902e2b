# Bug 1375: a takeover without the command was not audited

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** `upgrade run` died at the commit, and the new cluster's trail had no takeover.

**The cause.** A node then submits that step itself, past the fix of bug 1006.

**The fix.** That node notes it too, with the cluster as its author.

**The test.** The case `takeover_without_the_command_is_not_audited.py`.

**The cost.** Nodes that submit the step at the same moment each leave an entry.
