# Bug 1371: a rollback brought back the old gateways of `[steering]`

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** After a restore at another site, it ended all sessions, and said that the nodes keep their gateways.

**The cause.** The fix of bug 1272 kept only keys of `[[node]]`.

**The fix.** If every node has another IP address, the interface and gateways of `[steering]` are kept too. While one node has stayed, they were right for its machine, and go back.

**The test.** `nodes_that_have_all_moved_keep_what_is_common_too`, and the case `rollback_brings_old_common_gateways.py`.

**The cost.** A rollback past a renumbering of all nodes undoes no change of those two keys; apply a file for that.
