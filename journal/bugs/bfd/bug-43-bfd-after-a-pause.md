# Bug 43: after a pause a healthy node had no BFD, and its route flapped again

**How it showed.** `testing/cases/bfd_after_pause.py`: within seven pauses, a node's uplinks came back and were ended once more.

**Cause.** On waking, a session read all the router's packets that had waited. The first "Down" failed it, and the second took it to Init.
It said so to the router, and was then dropped. So the router came up with a session that no longer existed.

**Fix.** A session takes no packet between its failure and the moment at which its owner hears of that.

**Test.** `a_session_that_has_failed_does_not_begin_anew_on_the_packets_that_waited` in `bfd/src/tests.rs`, which fails without it.

**Cost.** None.

**A second reader** read the fix, and found no hole.
