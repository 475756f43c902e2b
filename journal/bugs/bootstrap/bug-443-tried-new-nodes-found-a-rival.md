# Bug 443: two new nodes that had been tried as a pair founded a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** A cluster of three was to grow by two machines, which had run as a pair on a bench. They got the real file, one or both kept their disks, and they were started before they were added. They served the bench's configuration, and every session was reset.

**The cause.** With one disk emptied, that of [bug 442](bug-442-early-node-and-spare-found-a-rival.md). With neither, they are a whole cluster with a saved record, and call nobody else.

**The fix** is that of bug 442, and is of the first form.

**The test** is that of bug 442, and the case `tried_new_nodes_found_a_rival`. With `BOTH=1` that is expected to fail, as is `nor_do_two_spares`.

**The cost.** That of bug 442.

**Wrong guesses.** We had a node call the other nodes of a new file, if those are most of it, and heed them if they serve. That passed `BOTH=1`. But a call tells the caller's standing too, and such a word outlasts silence.
After a loss of power the pair then held the real members for good, as a tester showed (the case `tried_pair_holds_the_first_member`). So it was undone.

**What is left.** Machines that all keep their disks form their old cluster again. They look just like a real cluster whose file is a draft, which must start. This needs a new mechanism: a call that asks and tells nothing, or a name of the cluster in each certificate or file.
The procedure now says to empty the data folder of a machine that has been tried.

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. The id in the file outranks the disk's. The test is `machines_that_keep_their_bench_disks_wait_and_join_when_they_are_added`.
