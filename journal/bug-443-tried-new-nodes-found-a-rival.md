# Bug 443: two new nodes that had been tried as a pair founded a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** A cluster of three was to grow by two machines, which had run as a pair on a bench. They got the real file, one or both kept their disks, and they were started before they were added. They served the bench's configuration, and every session was reset.

**The cause.** With one disk emptied, that of [bug 442](bug-442-early-node-and-spare-found-a-rival.md). With neither, they are a whole cluster with a saved record, and call nobody else.

**The fix** is that of bug 442, and is of the first form.

**The test** is that of bug 442, and the case `tried_new_nodes_found_a_rival`. With `BOTH=1` that is expected to fail, as is `nor_do_two_spares`.

**The cost.** That of bug 442.

**What is left.** Two that keep their disks look just like a real pair whose file is a draft with three more nodes, while those serve on a bench. That pair must start, as a saved record is enough. So to call the file's other nodes, and heed them, would keep real clusters down.
It needs a new mechanism: a name of the cluster in each certificate or file. The procedure now says to empty the data folder of a machine that has been tried.
