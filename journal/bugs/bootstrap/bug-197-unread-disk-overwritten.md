# Bug 197: a saved file that could not be read for a moment was overwritten

**How it showed.** On real processes, with a confirmed change on every disk. For one start, reads of the saved file were made to fail: with EIO on a cluster of one, and with ENOMEM on all of three nodes.
Both clusters came up with the configuration of their first day, and saved it over the confirmed one.

**Cause.** Any error but a refused permission counted as an empty disk, since other nodes have copies. A cluster of one has none, and a lack of memory or descriptors, or storage that is not up yet, can strike all nodes alike.

**Fix.** A node whose file is there and cannot be read does not start, and says why. Its service manager tries again. The exception is a file that the disk reports as damaged (EIO, EBADMSG, EUCLEAN) on a node with fellows.
That is the one corrupt disk with which a cluster must form by itself. The file then gets a second name, `state.unread-` and its inode's number, which no save replaces.

**Tests.** `a_file_that_cannot_be_read_is_not_taken_for_an_empty_disk` and `a_damaged_file_keeps_no_node_from_its_fellows_and_outlasts_the_next_save`, in `stratus/src/disk.rs`, fail without the fix.
In the two cases above the nodes now exit, and the next start has the change. With EIO on one node of three, the cluster forms with the change.

**Cost.** A lasting error of another kind, or any on a cluster of one, keeps the node down until the operator moves the file aside. A file that was kept stays until somebody deletes it, with its passwords, readable by its owner alone.

**What it does not do.** EIO on all nodes at once is more than the one bad disk that [is promised](../../../docs/guarantees.md#after-a-loss-of-power), even if it passes. The cluster then starts from its file, as we saw with three nodes, but the confirmed text is still in the files that were kept.

**Weighed on paper.** To stop at every error would let one bad sector keep three nodes from forming a cluster. To read again for a while would only move the limit.

**A second reader** found that a folder in the file's place now kept a node down, and with it a cluster of three. It holds nothing and no save replaces it, so it is passed over again: `nor_does_a_folder_in_the_place_of_the_file`.
The message advised removing the file, which on all nodes would lose what the fix saves. It now says to move it aside. The rest was only read. The secrets are in the same file, and a node saves no other. The unit retries each second without a limit,
and the first read comes before any socket. A data folder that cannot be opened stops its node, as it always did. So does now any lasting error but the four that are passed over, although it is only one bad disk.

The folder was then tried on real processes, on each node of three in turn, after all were killed. Each time the cluster formed with the last change, took a session and a further change, and the node saved again once the folder was gone.
