# Bug 1522: a rollback in a cut kept mistyped second addresses

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** The nodes listened on the earlier ones, but the second path was cut.

**The cause.** The fix of bug 1453 called the earlier address, and took silence for no.

**The fix.** A node in service is asked where it listens. Only others are called.

**The test.** The case `rollback_in_a_cut_keeps_mistyped_second_addresses.py`.

**The cost.** One more question between nodes.
