# Bug 107: a stop on a cut-off node reset sessions that the majority served

**How it showed.** One node of three was cut off, and given `cluster stop --force`. The other two heard nothing and went on, but 16 of 24 sessions were reset
(`stop_in_a_minority`).

**Cause.** The resets of [bug 67](bug-67-stop-without-cease.md) were sent at once. A quiet session that the majority had kept was still at the position that the stopping node knew.

**Fix.** A RST counts only at the peer's exact position, so one KEEPALIVE from the majority makes all of them miss. A node without a majority now waits until it has had none for 3 s and a ninth
of the longest hold time. What it then hits, nobody has served.

**Why the promises cannot both be kept to the letter.** P5 says that a minority sends peers nothing, and the command that it ends every session without a majority. A node cannot tell whether the
others are dead or out of reach, and must do the same in both cases. So it sends something in both, and that has an effect only in the first. A Cease cannot be used so. If the majority has put a
KEEPALIVE of 19 bytes at its position, the peer takes the rest of the Cease for the next message.

**What is left.** The wait is 33 s at most, so a session with a hold time over 270 s, or with none, can still be hit. Those are the peers that would otherwise wait longest.

**Test.** Only real processes show it, so the case is the test. It also passes with two of five cut off, and with the command given at the moment of the cut.

**Cost.** Just after the loss of a majority the command takes longer: up to 13 s with a hold time of 90 s. Peers with much shorter hold times than the longest time out first.

**Wrong guess.** To have the majority send a KEEPALIVE whenever a copy is dropped. That would need no wait, but adds messages to every fault for the sake of one command. It was not built.
