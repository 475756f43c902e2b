# Bug 1205: a node that was off during a downgrade took the record for forged

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** It never joined, and four nodes of five formed no cluster.

**The cause.** 0.2.0 saves the record without [its secrets](../../secret-after-removal.md).

**The fix.** On a disk, the newest 32 secrets also stand in the list of releases from the quarantine, which 0.2.0 carries on. Each is written as an IPv6 address, with
a log index that no log reaches. Reading takes them out again, so no rule about secrets has changed.

**The test.** `the_secrets_outlast_a_release_that_saves_only_the_fields_before_them`. The copies are still read, but no longer written, as going back to 0.2.0 leads through 4833e38c.

**The cost.** Up to 1.2 KB on disk. 0.2.0 keeps 256 releases, so it drops the secrets if over 220 different peers are released while it runs. The node's `state` must
then be moved aside, as its message says.

**Wrong guesses.** A record that says that it has lost its secrets could be forged too. To believe a majority without the secret would weaken the fix of bug 106.
A format that 0.2.0 refuses would bar going back.
