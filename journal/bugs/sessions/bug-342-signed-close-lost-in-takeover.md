# Bug 342: A takeover loses a signed peer's close, and its graceful restart with it, if the peer has just sent something

**Who found it.** A tester of the fix of bug 250.

**An old bug, a neighbour of 250 that neither its fix nor b3748690 closes.** No regression.

**Promise.** S6: "Graceful restart: routes stay after a reset or close". S7: "a takeover adds about a second".

**Trigger.** Peers with TCP-MD5 and a Restart Time of 120 s are being sent UPDATEs. Each sends an UPDATE and, within a round trip, closes without a NOTIFICATION.
Their owner, which holds no door, stops after it has committed the UPDATE and before the FIN comes. The door gets every FIN and reset.

**Seen.** All 7 sessions of that node ended with "sent hold timer expired", and their routes were withdrawn over 100 s early: 2 runs of 2 at 100 ms each way, 1 of 1 at 25 ms.
The same with the programs of 1ebbe7dd and with those from before all fixes. Passed, 1 run each: no node stopped (CONTROL=1), no UPDATE (UPDATE=0), no signatures (PASSWORD=).

**Cause (read).** `ReplayBuffer::keeps` and `glance` keep data and resets, but no bare FIN. The closed socket answers the first of our segments that were on their way with its only signed reset,
whose number is that segment's ACK, from before the peer's last UPDATE. That is below all that `Receiver::is_exact` takes, and `is_proven` takes only those further on. So the new owner has
neither the FIN nor a reset, and Linux answers nothing more of a signed connection. Keeping FINs for the replay would probably mend it.

**How ordinary.** Rare, as 250 is: a signed peer that is sending and being sent crashes as its owner dies.

**The fix.** The replay buffer keeps a bare FIN, at the door and on the owner.

**The test.** `a_bare_fin_is_kept_and_a_bare_ack_is_not`, and the case `signed_close_lost_in_takeover`.

**The cost.** A FIN takes one of a peer's three places in that buffer.
