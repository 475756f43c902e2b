# Bug 1652: a rollback deleted second addresses that were in use

**Who found it.** A tester of the operator's tools.

**How it showed.** A rollback to a version from before the second path deleted every `second_address`, although the nodes listened on them.

**The cause.** The fix of bug 1453 kept one only if the earlier version had another.

**The fix.** Having none counts as an earlier value like any other: a node goes back to it only if it says that it listens on none. A node that does not answer keeps its present one.

**The test.** The case `rollback_deletes_second_addresses.py`. Its control undoes an addition that no node has taken up.

**The cost.** Removing a second path that is in use takes `config apply`.
