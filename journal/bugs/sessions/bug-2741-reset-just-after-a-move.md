# Bug 2741: a reset just after a move hid the Cease before it

**Who found it.** A tester, as `signed_reset_passes_a_cease.py` failed two runs of seven. 4833e38c has it too.

**How it showed.** A peer with graceful restart sent 8 kB and a Cease while its owner was dying, and then a reset. Its routes stayed for the Restart Time.

**The cause.** [Bug 309's fix](../restart/bug-309-cease-in-a-takeover.md) replayed the earlier segments only for a peer whose reset had been seen. If the slot moved between the Cease and the reset, the Cease lay behind a hole.

**The fix.** They are replayed at every move. That is at most 72 KiB for each slot, and duplicates at worst. To look for a NOTIFICATION in the last frame would miss a move just before the Cease.

**The test.** `all_that_a_peer_has_sent_is_replayed_whether_or_not_its_reset_has_come`. A script that aims at that moment failed three runs of eight, and now none of eight.

**It is mended only in part.** That script passed 26 runs in all, but `signed_reset_passes_a_cease.py` failed once in 21, for one peer of 20. That run shared its cores with other cases, and kept no log.
By reading, a reset can still overtake the replay: the forwarder sends it straight to the new owner, while replayed frames go through a worker and a link between nodes. A new owner would have to hold resets until the replays have come.

In [the last check](../../check-of-0.3.md#the-last-pass) it failed once more in four runs, and so did `cease_in_takeover_keeps_routes.py`, with an unsigned BIRD, once in six.
