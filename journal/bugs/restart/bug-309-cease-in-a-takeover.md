# Bug 309: a Cease that was sent during a failover was lost

**Who found it.** A tester of graceful restart.

**How it showed.** BIRD was shut down just after the door had died. Its routes stayed as if it were restarting (`cease_in_takeover_keeps_routes`).

**The cause.** The Cease died with the door. We then sent data before BIRD's kernel had sent it again. A closed socket answers data with a reset, and drops what it had yet to send.

**The fix.** After an outage, a peer with graceful restart and routes is sent only probes until it has answered. If the answer shows that something is missing, that goes on until 400 ms have passed. A peer that needs longer to send it all again still loses its Cease.

This mends it only in part. If data leaves before we know of the outage, the peer resets at once, and its Cease is lost as on any lossy link. That takes a door whose node holds no copy of the session, and so more than three nodes.
Sessions with a hold time under 9 s do not wait either.

**Why the rest is open.** Take two peers that reset their connections while the door is dead. One has crashed, and the other sent a Cease first. Each kernel has dropped what it had yet to resend, and answers our probe with the same reset.
The living nodes thus get the same packets from both, and RFC 4724 wants the first one's routes kept. One reflector behind a lossy link has the same choice (`DOOR=1 signed_reset_passes_a_cease`: 20 of 20 peers).
If only the owner dies, the door keeps a peer's last three segments. The case's 3 kB had come to fit those, so it passed. With 8 kB it shows again, for the peers of the dead node. To keep a whole window would
have each door copy all that it forwards, and would leave the dead door as it is. Both forms of the case are expected to fail.

**The test.** `after_an_outage_a_peer_that_may_restart_is_sent_no_data_while_its_own_is_missing`.

**The cost.** After a failover such a peer gets its first UPDATE a round trip later, and 400 ms later if something of its own was lost.

**Wrong guesses.** To take a reset while bytes are missing for no restart. A daemon that crashes then loses its routes, for a FIN that was missing.
That the wait could end with the first byte that came again. Linux resends one segment, and waits for its ACK (`cease_behind_lost_updates`).

**It is now a stated limit,** and `max_restart_time` caps its cost (`a_group_caps_the_restart_time`, `HOW=cap restart_time_and_long_messages`). The cap is applied when the OPENs are agreed, so every copy has it, and it changes only for new connections.
The argument that no fix exists holds where the Cease died with the ingress node. Where only the owner dies, a fix does exist, which is to keep a window of every connection's input at the ingress node. It is declined for its cost, and as it leaves the first case.

**The owner's death is now fixed.** The ingress node keeps up to 72 KiB more for each slot, and replays them for a peer that has reset, and [now for any](../sessions/bug-2741-reset-just-after-a-move.md).
It already copied every frame of up to 9 KiB, so the cost is the copying of longer ones, and at most 18 MiB for each buffer. `DOOR=1` stays a limit.

**Its cost in time.** `ReplayBuffer::note` was built alone, before commit 25d974f2 and now, and given 500,000 frames of 1,260 peers, alternately, on a busy machine. These are nanoseconds of processor time for a frame. No whole cluster was timed for this change alone.

| frame | before | after |
| --- | --- | --- |
| 120 bytes | 227, 202, 171 | 451, 409, 400 |
| 1,500 bytes | 345, 346, 369 | 785, 614, 737 |
| 65,000 bytes, merged by the NIC | 3, 4, 4 | 4,481, 4,587, 4,315 |

At 80,000 UPDATEs a second, each in a frame of its own, that is about 2% of one core for each buffer that sees them all.

**No other attempt is in sight** for `DOOR=1`, which still shows for 20 of 20 peers. The Cease has reached only the dead node and is gone from the peer's kernel, so no survivor can learn of it.

**A second reader** has since found that what is left [is a limit in part](../../checked-limits.md).

**To shorten the Restart Time after a reset that lies beyond what we have received** would not mend `DOOR=1`, by reading. There the peer's own reset dies with the Cease, and the one that answers our probe is exactly at our ACK.
