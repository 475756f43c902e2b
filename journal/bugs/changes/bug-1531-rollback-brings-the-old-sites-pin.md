# Bug 1531: a rollback brought back the old site's pin

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** The gateway had the same address and another MAC, and all sessions ended.

**The cause.** A moved node's pins were kept only if its gateways differed.

**The fix.** They are kept whenever its gateways are.

**The test.** The case `rollback_brings_the_old_sites_pin.py`.

**The cost.** None.
