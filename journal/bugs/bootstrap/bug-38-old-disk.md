# Bug 38: a node with an old disk never joined

**How it showed.** All the nodes that its disk named had been replaced. It refused the calls of the new ones, and after a loss of power no cluster
formed. Its log advised `cluster recover`, which would have founded a rival (`old_disk_never_joins`).

**Cause.** The disk's list of nodes replaced the file's, and only listed nodes are heard.

**Fix.** A node whose file has been given other nodes since its disk was written, and that has been in no cluster for 6 s, also listens to the nodes of
its file, and so learns the newer configuration. It sends them hellos
and nothing else, as the file may name a node that was removed. The log line no longer names `cluster recover`.

**Test.** `a_node_whose_disk_names_only_former_nodes_finds_those_of_its_file` and
`a_removed_node_that_an_old_file_names_learns_nothing_from_nodes_that_wait` in `cluster/tests/faults/durability.rs`.

**Cost.** Such a node joins 6 s late. While it waits so, it would take a configuration from a removed node that the new file names, as one with an
empty disk always did. The disk also notes the nodes of the file. One in format 2 does not, and must be emptied if all its nodes were replaced.

**Wrong guesses.** The first test passed without the fix, because its cluster was at version 1, where the file still won (bug 17). A list of removed
nodes on the disk would not do: they may have been added again.

**A second reader** broke the first fix, which listened to the file's nodes whatever its age. Files are seldom kept up, so a removed node could hand its own
configuration to nodes that waited after a loss of power (`a_removed_node_that_an_old_file_names_changes_nothing_on_nodes_that_wait`). It could also
tell them to stop (`removed_node_gives_orders`). The file now counts only if its list has changed since the disk was written, and lacks a node that the disk names. Such a guest is heard
for its hellos and its configuration alone, and has no link to the API or the workers.

Another second reader only read that change, and found no way from a guest to an order or a route.
A third found one for a configuration, which is [bug 106](bug-106-removed-node-in-a-rewritten-file.md).
