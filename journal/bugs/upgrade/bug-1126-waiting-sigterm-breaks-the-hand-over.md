# Bug 1126: a node that was waiting to stop broke a hand-over

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** It exited as soon as it saw the release, before that was saved. Neither cluster spoke, and every session timed out.

**The cause.** The 10 s for which a released node stays were counted from its SIGTERM.

**The fix.** They count from the last moment at which it saw its cluster speak.

**The test.** `a_node_that_has_long_waited_to_stop_stays_until_its_release_can_be_learned`, and the case `waiting_sigterm_breaks_the_hand_over`.

**The cost.** None.
