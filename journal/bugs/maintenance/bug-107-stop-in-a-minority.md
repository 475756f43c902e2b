# Bug 107: a stop on a cut-off node reset sessions that the majority served

**How it showed.** One node of three was cut off, and given `cluster stop --force`. The other two heard nothing and went on, but 16 of 24 sessions were reset
(`stop_in_a_minority`).

**Cause.** The resets of [bug 67](bug-67-stop-without-cease.md) were sent at once. A quiet session that the majority had kept was still at the position that the stopping node knew.

**Fix.** A RST counts only at the peer's exact position, so one KEEPALIVE from the majority makes all of them miss. A node without a majority now waits until it has had none for 3 s and a ninth
of the longest hold time. What it then hits, nobody has served.

**Why the promises cannot both be kept to the letter.** P5 says that a minority sends peers nothing, and the command that it ends every session without a majority. A node cannot tell whether the
others are dead or out of reach, and must do the same in both cases. So it sends something in both, and that has an effect only in the first. A Cease cannot be used so. If the majority has put a
KEEPALIVE of 19 bytes at its position, the peer takes the rest of the Cease for the next message.

**What is left.** Without a majority, a peer that has no hold timer or has stopped reading is not reset, as no KEEPALIVE would put it out of reach. The first keeps its routes
until it next sends something. And the fix relies on peers that take a RST only at the exact position (RFC 5961), if a cut-off owner's UPDATEs had reached a cut-off standby.

**Test.** `a_node_that_is_apart_resets_only_where_a_keepalive_of_the_others_moves_the_peer_on` in `node/src/memory/tests.rs` has the positions. Only real processes show the rest, so the case is the test. It also passes with two of five cut off, and with the command given at the moment of the cut.

**Cost.** Just after the loss of a majority the command takes longer: up to 13 s with a hold time of 90 s. Peers with much shorter hold times than the longest time out first.
A session with a hold time over 270 s gets a KEEPALIVE every 30 s, which is more often than before.

**Wrong guess.** To have the majority send a KEEPALIVE whenever a copy is dropped. That would need no wait, but adds messages to every fault for the sake of one command. It was not built.

**A second reader** found five ways in which the first fix still ended the majority's sessions. Each is now a variant of the case, which failed before and passes.

- With a hold time of 600 s the wait was too short. No KEEPALIVE is now rarer than every 30 s.
- With no hold timer there is no KEEPALIVE to wait for. Such a peer is left alone.
- A client that has stopped reading stays at the position that the stopping node knows. A node that is apart now tries only the end of what has committed, and as a standby what may have.
- With `dead_after_ms = 800`, a leader that had just been cut off did not know it yet, and did not wait. Each stopping node now puts an entry that changes nothing into the log, and waits unless that commits.
- If the cut healed during the wait, all sessions were ended, and the other nodes ran on. The order is now repeated to silent nodes for as long as the wait lasts.

**Another second reader** ran all variants again, and the cases of bugs 67 and 122. They passed. But a node that was still waiting could join nodes that had had no order, and then ended
their sessions. `stop_comes_late` has three ways, each of which failed on real processes.

- It was paused, and found the order when the others had been started again. 14 of 24 new sessions ended. A stop now ends as soon as the node's generation changes.
- The node that was asked had no copy, so it did not wait, and nobody repeated the order when the cut healed. The command now repeats its order for as long as any node answers that it has a connection to reset.
- It slept through the command, and the cut healed afterwards. A node that has a majority now resets only if the order is repeated within 3 s, or that majority ends.

So the command can take as long as the slowest node's wait, and a node with a stalled client may exit a second later. That a hold time of 0 still gets no KEEPALIVEs was only read.

**A third reading** ran `HEAL=1 stop_comes_late` twelve times on crowded cores, and it failed twice. After a cut the links come back one by one, over some 0.25 s. The first node that was reached ended the session,
nobody had anything left to reset, and the command ended. It named the nodes that it had not reached, and they ran on without the session. Now it goes on for 3 s after a silent node has answered, unless all have.
That is also its cost. `a_stop_that_has_met_one_returning_node_waits_a_little_for_the_others`, in `api/tests.rs`, fails without it, and the case, unchanged, then passed 42 times of 42. By reading, a stop cannot hang: a node that answers has taken the order, and each of its waits is bounded.

**A second reader** of that change saw its test fail without the 3 s, and only read the loop. Each node can prolong it once. Nothing was found.
