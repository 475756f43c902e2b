# Bug 1451: going back to 0.2.0 revives old facts

**Who found it.** A tester of the operator's tools.

**How it showed.** While the BGP-LS feed was down, the costs of the first hand-over returned. If the released cluster had lost its RPKI cache, a rejected route was reflected.

**The cause.** The fixes of bugs 991 and 1201 have the silent cluster say that its facts are old, which 0.2.0 never does.

**The fix.** For costs, the speaking cluster says whether its feed is complete, and 0.2.0 is handed sessions only then. For ROAs, the command asks 0.2.0's API for `/v1/rpki`, and waits unless that says `current`.
It tries every `api` in the file, with the tokens beside the certificates, and checks the cluster's id first, as another cluster may answer on loopback. If it reaches none, the operator must look, and add `--no-rpki-check`.

**The test.** A hand-over with 0.2.0 is now refused, and this fix is gone: `hand_over_refuses_0_2_0.py`.
By hand, the way back worked with an API on loopback, with one on another machine, and with the flag.

**The cost.** Going back waits for the feed and for a cache. With `[rpki]` and APIs on loopback, it must be run on a node of the cluster that runs 0.2.0, or with the flag.

**Wrong guesses.** That 0.2.0 tells nothing of its caches, which is true only of the hand-over format.
