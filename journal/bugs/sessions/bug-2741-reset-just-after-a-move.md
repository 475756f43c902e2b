# Bug 2741: a reset just after a move hid the Cease before it

**Mended.**

**Who found it.** A tester, as `signed_reset_passes_a_cease.py` failed two runs of seven. 4833e38c has it too.

**How it showed.** A peer with graceful restart sent 8 kB and a Cease while its owner was dying, and then a reset. Its routes stayed for the Restart Time.

**The cause.** [Bug 309's fix](../restart/bug-309-cease-in-a-takeover.md) replayed the earlier segments only for a peer whose reset had been seen. If the slot moved between the Cease and the reset, the Cease lay behind a hole.

**The fix.** They are replayed at every move, for peers whose group has graceful restart. That is at most 72 KiB for each slot, and duplicates at worst. To look for a NOTIFICATION in the last frame would miss a move just before the Cease.

**The test.** `so_it_is_before_any_reset_if_the_peer_may_restart_gracefully`. A script that aims at that moment failed three runs of eight, and now none of eight.

**The first form replayed them for every peer,** and broke I2 in the simulator's seed 2103. All three copies of a session were lost there, and the slot's new owner answered its replayed segments with resets, and one with a new connection and an OPEN.
By reading, that segment passed for the answer to a SYN cookie. Its tag is that of the old connection, which leaves a chance of one in 2^19 for each segment of a lost session. That chance remains, and costs only a session that was lost already.
One run of `kestrel-kill` with that form also had a p99 of 264 ms around the death, which is a retransmission timeout. Whether the replay caused that is not known.

**That mended it only in part.** That script passed 26 runs in all, but `signed_reset_passes_a_cease.py` failed once in 21, for one peer of 20. That run shared its cores with other cases, and kept no log.
By reading, a reset can still overtake the replay: the forwarder sends it straight to the new owner, while replayed frames go through a worker and a link between nodes. A new owner would have to hold resets until the replays have come.

In [the last check](../../check-of-0.3.md#the-last-pass) it failed once more in four runs, and so did `cease_in_takeover_keeps_routes.py`, with an unsigned BIRD, once in six.

**The second fix.** For a second after a takeover, the reset of a peer whose routes it would keep is put off (`Connection::await_replays`). The connection sends nothing more, its timers stand still, and it takes in what is replayed.
The reset is journalled at once, so that a next owner does not need another. A FIN needs no such wait, as it counts only in sequence.
Nodes do not report the end of their replays. That would only shorten a wait in which the routes are kept either way.

**Its test.** `a_reset_just_after_a_move_overtakes_no_cease` draws the order and the times of the segments from a seed. The helper of `restart_tests.rs` makes its sessions by a takeover, and now resets them a second later.

**Its cost.** The Restart Time of a peer that resets just after a takeover begins up to a second later.

Each of the two cases then passed eight runs of eight. That alone says little of failures so rare, and the one with BIRD was never traced: its Cease may have died with the ingress node, as in bug 309.
