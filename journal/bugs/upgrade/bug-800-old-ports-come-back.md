# Bug 800: a restore or a rollback brought back ports on which no node listened

**Who found it.** [A reader of the manual](../../reading-the-manual.md).

**How it showed.** A hand-over moves the nodes from port 7179 to 7279. After a restore of an older backup, or a later rollback to one of that backup's versions,
`show cluster` said `settled, and can take 1 more failure`. A restarted node did not rejoin, and suggested `cluster recover`.

**The cause.** A node listens on the address in its own file, but connects to the others at those in the running configuration. Nothing compared the two.
The cluster had formed from the files, and links that exist stay up. One wrong address does no harm, as a node gives its own when it asks to be connected to. Two nodes that are both wrong never connect again.

**The fix** has three parts.

- `cluster create --from BACKUP` takes `address` and `second_address` from the file, as a new version, and says so. A node's own `state`, as in `cluster recover`, is left alone: it is up to date, and a node's file need not be right about the others.
- A rollback keeps a node's addresses, and says so, unless the node listens on the earlier `address`. So it still undoes a wrong address that was applied.
- While a node in service listens on another `address` than the configured one, `show cluster`, `doctor` and the metrics report a degraded cluster that tolerates no failure, and `wait --redundant` waits.
  Each node knows the others' addresses from its links, so neither the protocol nor the disk format changes.

**The tests** are `api/tests/addresses.rs`, `a_backup_is_restored_with_the_files_addresses_…`, and the case `upgrade_mistakes.py old_ports same`.

**The cost.** Moving a node on purpose shows as degraded between the `apply` and the restart. A restore that takes addresses from the file also rolls back an unconfirmed change in the backup.

**Wrong guesses.** That a rollback straight after a hand-over shows the bug: the hand-over already gives every version in the history the new nodes.
That a warning from `cluster create` (4fb44c6f) was enough. Refusing was rejected too, as it makes old versions and backups useless just when they are needed.

**What is left.** The report covers `address` only, and a node that was reached over the second path can miss a wrong first one. A wrong address on one of two paths shows as a failed path.
The Raft state machine knows nothing of addresses, so no event is logged, and a node may still be stopped: that is how an address is changed.
