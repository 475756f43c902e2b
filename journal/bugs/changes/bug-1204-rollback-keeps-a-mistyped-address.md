# Bug 1204: a rollback kept a mistyped address

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** The node that the mistake had put out of service stayed out.

**The cause.** The fix of [bug 1001](bug-1001-rollback-moves-a-stopped-node-back.md) believed only nodes in service.

**The fix.** It was undone.

**The test.** The case `rollback_keeps_a_mistyped_address`.

**The cost.** That bug is open again.
