# Bug 1348: a second client with Restart State does not wait

**Who found it.** A tester of the fixes to graceful restart and BFD.

**How it showed.** It returned 21 s after the first, and got an empty End-of-RIB at once.

**The cause.** Such peers wait only for the first vote of a partial restart, which had passed (read).

**The fix.** A peer that has sent its End-of-RIB defers nothing, and waits like any other. One that has not is let go by its own outage and its own time (`Sources::excuse`), and no longer by the stage that all share.

**The test.** `each_restarting_peer_waits_from_its_own_return`, and the case `second_young_client_does_not_wait`, also with `DEFERS=1`.

**The cost.** None.
