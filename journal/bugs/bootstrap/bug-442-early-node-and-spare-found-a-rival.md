# Bug 442: a spare founded a rival with a new node that was started early

**Who found it.** A tester of the operator's tools.

**How it showed.** A spare had the disk of a bench that had ended as a pair. Its partner's namesake had an empty disk and the real file, and waited to be added. The two founded the bench's cluster beside the real one, and every session was reset.

**The cause.** The empty node was held by the members. But it learned the spare's record, which does not list them. It then no longer called them, or took them for removed nodes.

**The fix.** An empty disk takes no record that drops nodes of its file and rests on one disk, until it has listened for 2 s, nor while two nodes of its file that serve or have a record hold it (`leads_astray`). So it stays held, and the spare has no second founder.

**The test** is `a_spare_founds_nothing_with_a_new_node_…`, `or_if_all_boot_within_a_second`, and the case `early_node_and_spare_found_a_rival`.

**The cost.** A cluster of two with one empty disk and an old file can be kept down by two removed nodes of that file: see [bug 455](bug-455-two-removed-nodes-keep-a-pair-down.md). One such node holds nobody (`but_one_removed_node_…`).
