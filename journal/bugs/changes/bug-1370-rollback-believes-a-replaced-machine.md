# Bug 1370: a rollback believed a replaced machine

**Who found it.** A tester of the fixes to upgrades, recovery and `import`.

**How it showed.** A moved node that was rebooting got its former address back, where another cluster listened.

**The cause.** The fix of bug 1001 took any accepted connection for that node.

**The fix.** The earlier address is greeted as a link would be, so only that node of this very cluster counts.

**The test.** The case `rollback_believes_a_replaced_machine.py`. `rollback_keeps_a_mistyped_address.py` is its counterpart.

**The cost.** One TLS handshake in such a rollback.

**Wrong guesses.** That the certificate would do. The former machine still has it, so only the cluster's id tells them apart.
