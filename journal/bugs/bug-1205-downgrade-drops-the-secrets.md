# Bug 1205: a node that was off during a downgrade took the record for forged

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** It never joined, and four nodes of five formed no cluster.

**The cause.** 0.2.0 saves the record without [its secrets](../secret-after-removal.md).

**The fix.** None yet, so this is open. Move that node's `state` aside, as its message says. A record that says that it has lost its secrets could be forged
too, and a format that 0.2.0 refuses would bar going back.

**The test.** The case `downgrade_makes_a_disk_cry_forgery`, which is expected to fail.
