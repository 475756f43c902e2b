# Bug 1451: going back to 0.2.0 revives old facts

**Who found it.** A tester of the operator's tools.

**How it showed.** While the BGP-LS feed was down, the costs of the first hand-over returned. If the released cluster had lost its RPKI cache, a rejected route was reflected.

**The cause.** The fixes of bugs 991 and 1201 have the silent cluster say that its facts are old, which 0.2.0 never does.

**The fix.** For costs, the speaking cluster says whether its feed is complete, and 0.2.0 is handed sessions only then. For ROAs it is open: 0.2.0 tells nothing of its caches in the hand-over format, and cannot be changed. A second reader names two fixes that were not tried: to ask its API for `/v1/rpki`, or to refuse unless a flag says that the operator has looked.

**The test.** `a_release_that_names_no_kinds_takes_over_only_while_the_feed_is_up`, and the case `going_back_to_0_2_0_revives_old_facts.py`.

**The cost.** Going back waits for the feed. With `HOW=back`, the case is expected to fail.
