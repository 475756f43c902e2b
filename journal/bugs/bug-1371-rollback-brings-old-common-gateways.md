# Bug 1371: a rollback brings back the old gateways of `[steering]`

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** After a restore at another site, it ended all sessions, and said that the nodes keep their gateways.

**The cause.** The fix of bug 1272 keeps only keys of `[[node]]`.

**The fix.** Not tried.

**The test.** `rollback_brings_old_common_gateways.py`, which is expected to fail.
