# Bug 20: a standby sent a frame from before its owner was taken out

**How it showed.** Simulator seed 77003054: one thread of a node stood still, the node was taken out, and its sessions went on elsewhere.
When the thread woke, a peer got an ACK for less than had been acknowledged two seconds before.

**Cause.** A stalled session hands its frames to a standby, which sends them under its own lease. Nobody asked whether the owner still had one, or how old the frame was.

**Fix.** The owner hands a frame over only under its lease. The frame carries the tenure in which the session made it, and the standby sends it only if its map
still gives the sender that tenure. So it does not matter where the frame waited: in either thread of the owner, or on a link that was cut.

**Tests.** `an_owner_without_a_lease_hands_its_standby_nothing` and `a_standby_sends_nothing_from_a_tenure_that_has_ended`, in `node/src/steering/door/tests.rs`.
Each fails without its check.

**Cost.** The protocol changes: a detoured frame has a tenure before it.

**A wrong guess.** That the owner's lease is enough. A thread can stop between that check and its write.

**A second reader** read the fix beside the queue that detoured frames now wait in. The standby's check comes after it, so no hole was found.
