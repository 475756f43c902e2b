# Bug 1200: a restore took an outdated pin from the file

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** One node had a new address, and no peer got a session.

**The cause.** The fix of [bug 987](bug-987-restore-keeps-the-old-gateways.md) let the file replace the backup's pins.

**The fix.** The file only adds pins. The restore is refused if the file has other gateways than the backup for a node that has not moved.

**The test.** `an_outdated_file_replaces_no_pin_and_no_common_gateway`, and the case `restore_takes_an_outdated_gateway`.

**The cost.** A gateway that has the same address and another MAC at the new site needs `config apply`. A moved node's own entry is still believed.
