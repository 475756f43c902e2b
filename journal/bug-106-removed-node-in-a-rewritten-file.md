# Open: bug 106, a removed node was believed if a rewritten file named it

**How it showed.** n3 had been removed. The file was later rewritten without n4, but still had n3. While two nodes waited for a third after a loss of power,
n3 gave them a configuration of its own, and they took it.

**Cause.** The fix of [bug 38](bug-38-old-disk.md) took a configuration from any one node of a file that seemed newer than the disk. It also counted that node's hellos, which can keep others from founding.

**Fix.** Nothing is heard from such a guest but which nodes it takes for the members. That counts only once most of the file's other nodes report the same
list with the same stamp. A cluster that runs without this node, or waits only for it, always has so many.

**Test.** `a_removed_node_that_a_rewritten_file_names_is_not_believed` in `cluster/tests/faults/durability.rs` failed before the fix.

**Cost.** A node whose disk names no present member joins only if most of the other nodes in its file are members. Fresh nodes are sent the list of members as well. No message has changed its form.

**What a name cannot show.** If most of the file's other nodes are removed ones, and all lie alike, they are believed. That is the very file of `old_disk_never_joins`, where the
two names have been given out again and must be believed, and an empty disk believes any one of them. To tell the two apart would take a secret on every disk, drawn anew after each
removal. That was not built.

**Wrong guess.** To ask that the guests' hellos agree. A liar can repeat the stamp of the others, and send another text.

**A second reader** read the fix, and saw the test fail when one guest is believed. No way was found to close the rest while names can be given out again: in `old_disk_never_joins` the disk, the file
and the certificates are just those of two removed nodes that lie. A further cost is that the members must be running. Until enough are, such a node joins only if its disk is emptied.

**Still open.** So the promise that a removed node's certificate stops working (S17) is not kept in full. `nor_are_removed_nodes_that_are_most_of_that_file` shows two removed nodes
giving a third their own configuration, and is expected to fail. A secret on the disks would not close it: an empty or old disk lacks the secret too, and must be able to join.
Keep removed nodes out of the files, and replace the authority if their keys may be in other hands.
