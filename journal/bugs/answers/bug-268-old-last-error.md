# Bug 268: A peer's "last error" goes back to that of an earlier session

**Who found it.** A tester of the commands and the API.

**How it showed.** After a drain and an undrain, a peer's last error went back to that of an earlier session (`old_last_error`).

**The cause.** There were two records of it. The owner's had no time, was not cleared when the slot came back, and was preferred.

**The fix.** The owner's is gone. The last error is that of the newest event, and a node fetches the newest events before it answers. A peer of a range stays in the list, with its error, when its slot moves.

**The test.** `the_last_error_is_the_newest_on_every_node_also_when_the_slot_has_come_back`.

**The cost.** That of bug 267. Of over 8,192 peers with errors, the oldest are forgotten.
