# Bug 974: the backup of an `up` node lacked a confirmed change

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** One disk of three was full. Its node stayed `up`, nothing but its log said so, and its `state` lacked a confirmed `peer disable`. A slow disk
did the same to a backup that was taken right after the command.

**The cause.** A change was confirmed once a majority had saved it, and nobody looked at the other disks.

**The fix.** A node whose save fails, or takes over 2 s, says so in its hellos until its disk has caught up. Its state is then `unsaved`, with a fault. A change is confirmed only when every other node in service has saved it too. `stratus_config_unsaved` has an alert.

**The test.** `a_confirmed_change_is_on_the_disk_of_every_node_that_can_save`, `a_node_whose_disk_lacks_a_confirmed_change_is_not_up`, and the case
`backup_of_an_up_node_is_stale`.

**The cost.** A change waits for the slowest disk, for up to 2 s. `wait --redundant` does not return while a disk is full. The steps of an upgrade still wait
only for a majority, as peers wait for them.

**Wrong guesses.** To call the cluster `degraded` too. That word is about sessions, which a full disk does not endanger, and older tests rely on that.
