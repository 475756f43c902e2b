# Bug 214: a cluster of one overwrote its corrupt `state`

**Who found it.** A tester of disks and recovery.

**How it showed.** One bit flipped. The node started from its first file, and saved that over the only copy.

**The cause.** The rule of bug 197 covered only errors of `read`. A wrong checksum was found later, and counted as an empty disk.

**The fix.** `DataDir::load_record` treats both alike. A lone node does not start. One of several keeps the file as `state.unread-NUMBER`, saves nothing until it has, and `show cluster` names it. A checksum of a later format stops any node, as that strikes all alike.

**The test.** `a_corrupt_record_stops_a_lone_node_…`, `what_is_damaged_or_of_a_later_release_is_kept`, and the case `corrupt_state_is_overwritten`.

**The cost.** A lone node with a corrupt file stays down until the operator acts.
