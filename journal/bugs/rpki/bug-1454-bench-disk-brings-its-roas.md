# Bug 1454: a bench's disk brought its ROAs

**Who found it.** A tester of the operator's tools.

**How it showed.** After a cold start without a cache, one foreign disk's ROAs counted for the whole cluster.

**The cause.** The file that the fix of bug 964 added names no cluster.

**The fix.** A node that starts on another cluster's state first deletes the saved ROAs, costs, producers and peers.

**The test.** The case `bench_disk_brings_its_roas.py`.

**The cost.** None, since [bug 1600](../restart/bug-1600-repeated-recovery-forgets-the-sources.md), which this fix caused.
