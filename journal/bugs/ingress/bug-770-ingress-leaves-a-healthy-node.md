# Bug 770: ingress leaves a healthy node when many clients join

**Open.** [Runs on separate machines](../../own-hardware.md#what-else-the-network-showed) showed it five times. They were not traced.

**The likely cause.** The simulated clients shared busy machines. A peer that acknowledges nothing through two retransmission timeouts has its ingress failed over, whyever it is silent.
`clients_that_are_slow_to_acknowledge_move_no_ingress_address` shows that, and is expected to fail.
Load on the nodes alone did not show it in the simulator: no failover in 16 runs with 30 peers on full NICs, some with a death, nor in 72 with starved nodes.

**The attempt.** A starved node was to report no silence. That lost more sessions, and is under [bug 730](../sessions/bug-730-flood-on-starved-nodes.md#an-attempt-which-failed).

**Why no rule can help.** Until it answers, a slow client sends us just what one does whose packets the ingress node's port drops: nothing. A hold time of 3 s leaves no time to wait and see.
The needless failover costs nothing if the next node is sound, and the omitted one ends sessions. Why one client heard nothing for 4.1 s is still not known.

**Two other causes are mended:** gaps behind our own late ACKs and a late thread's own stalls ([bug 3022](../flow/bug-3022-late-acks-outgrow-the-hold-time.md)), and a slow peer's lost segment ([bug 3023](bug-3023-one-lost-segment-moves-ingress.md)).
The story of slow clients still fails, and no run on separate machines has followed.
