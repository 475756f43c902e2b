# Bug 1151: a restarting router was told not to wait

**Who found it.** A tester of this round's fixes.

**How it showed.** `bird -R` flushed its kernel routes.

**The cause.** The first fix of bug 928 set Restart State for peers that had been cut off.

**The fix.** It does not. Two clusters avoid waiting for each other by taking 5 s without growth for a pause.

**The test.** The case `restarting_router_is_told_not_to_wait`.

**The cost.** None. At first such a peer was not made to wait either, which was bug 1157.
