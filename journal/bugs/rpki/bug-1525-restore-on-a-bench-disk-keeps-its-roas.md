# Bug 1525: a restore on a bench's disk kept its ROAs

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** Bug 1454 still showed after `cluster create --from` on that machine.

**The cause.** The state had the new id by the time that the node started.

**The fix.** The command deletes those files too, unless the state that it replaces is of the source's cluster.

**The test.** The case `restore_on_a_bench_disk_keeps_its_roas.py`.

**The cost.** None.
