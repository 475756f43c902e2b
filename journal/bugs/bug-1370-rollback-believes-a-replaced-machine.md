# Bug 1370: a rollback believes a replaced machine

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** A moved node that was rebooting got its former address back, where another cluster listened.

**The cause.** The fix of bug 1001 takes any accepted connection for that node. It should check the certificate.

**The fix.** Not tried.

**The test.** `rollback_believes_a_replaced_machine.py`, which is expected to fail.
