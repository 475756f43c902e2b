# Bug 375: one disk that the others disbelieve keeps them from forming the cluster

**Who found it.** A tester of the fix of bug 106.

**How it showed.** After a loss of power, one node of five had a backup whose stamp was higher, and which lacked the secret of a later removal. No cluster formed until that node was stopped.

**The cause.** Founders give way to any neighbour with a higher stamp. Since the fix of [bug 106](bug-106-removed-node-in-a-rewritten-file.md) they refuse that one's record, and then nobody goes on.

**The fix.** None yet, but the log names that node. The fix of bug 106 stays, as before it that disk's configuration replaced the confirmed one. Founders could pass over a node whose record they have refused, which belongs with [bug 357](bug-357-one-old-disk-outranks-all.md).

**The test** is the case `disbelieved_disk_keeps_all_down`, which is expected to fail.
