# Bug 67: `cluster stop` without a majority told no peer

**How it showed.** With two nodes of three dead, `cluster stop --force` reported nothing amiss, and every peer waited for its hold timer
(`stop_without_cease`).

**Cause.** A Cease must commit on all copies of its session, and only a majority can drop the copies that are dead.

**Why no Cease can be sent.** A node cannot tell dead nodes from ones that it is cut off from. Those may have taken the session over, and
put an UPDATE at the very position where it would put its Cease. The peer would keep whichever bytes came first, or some of each, which is what
the rule that every node sends the same byte at each position exists to prevent.

**Fix.** A RST is no byte of the stream. As its last act, each node resets every connection of which it has a copy, as owner or standby, and
whose end has not committed. It tries the last few ends of what was written, since a RST counts only at the peer's exact position. The command says
that not every peer got a Cease.

**What is left.** A session with no copy on a running node cannot be ended, as nobody knows its ports. Nor is a peer hit that is in the middle of
reading a large table. Those wait for their hold timers, and the command says that too.

**Test.** `every_copy_can_reset_a_connection_that_no_cease_has_ended` in `node/src/memory/tests.rs`, and `stop_resets` on real processes.

**Cost.** A node without a lease sends these resets. The answer of the API has one more field.

**A second reader** tried it with TCP-MD5 over both IP versions, under `link` and `routed`, and under `link` also 0.1 s after the deaths. All twelve peers were reset each
time. These resets are the one thing that a node without a lease sends, which P5 says under "Beyond that".
They also hit sessions that a majority still served, which is [bug 107](bug-107-stop-in-a-minority.md).
