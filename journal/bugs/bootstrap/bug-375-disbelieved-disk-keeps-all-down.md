# Bug 375: one disk that the others disbelieved kept them from forming the cluster

**Who found it.** A tester of the fix of bug 106.

**How it showed.** After a loss of power, one node of five had a backup whose stamp was higher, and which lacked the secret of a later removal. No cluster formed until that node was stopped.

**The cause.** Founders give way to any neighbour with a higher stamp. Since the fix of [bug 106](bug-106-removed-node-in-a-rewritten-file.md) they refuse that one's record, and then nobody went on.

**The fix** is that of [bug 357](bug-357-one-old-disk-outranks-all.md): that node gives up its rank. It also does so for a record that a majority refuses, whatever lineage that claims.

**The test** is `nor_does_its_list_or_its_secret_keep_the_others_down`, and the case `disbelieved_disk_keeps_all_down`.

**The cost.** None beyond that of bug 357.
