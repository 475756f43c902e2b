# Bug 1151: a restarting router was told not to wait

**Who found it.** A tester of this round's fixes.

**How it showed.** `bird -R` flushed its kernel routes.

**The cause.** The first fix of bug 928 set Restart State for peers that had been cut off.

**The fix.** It does not, and such a peer with Restart State is not made to wait. Two clusters avoid waiting for each other by taking 5 s without growth for a pause.

**The test.** The case `restarting_router_is_told_not_to_wait`.

**The cost.** Bug 1157.
