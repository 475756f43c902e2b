# Bug 1671: a waiting node blamed its own cluster

**Who found it.** A tester of the latest fixes.

**How it showed.** A node that was new, removed or had a wrong id said that another cluster served its address, and advised stopping that.

**The cause.** [A fix of bug 348](bug-348-new-authority-lets-a-rival-form.md#images-that-no-member-reaches) took the cluster that it could not join for a stranger, and that reason came before the true ones.

**The fix.** That fix is undone.

**The test.** The case `waiting_node_blames_its_own_cluster.py`.

**The cost.** Bug 348 was open again, until it got another fix.
