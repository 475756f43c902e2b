# Bug 249: a crash lost a reset that was put off

**Who found it.** A tester of TCP-MD5.

**How it showed.** A signed peer reset its connection while it had unparsed input, and its node crashed 10 ms later. Its routes stayed for the hold time (`put_off_reset_is_lost`).

**The cause.** A reset that waits for input to be parsed was not in the journal. The next owner was to draw a second one, which Linux does not send for a signed connection.

**The fix.** It is a record, `PeerReset` (I16). Until that has reached a standby, the door has the segment ([bug 250](bug-250-signed-reset-lost.md)).
What is left: a node that is both door and owner, and dies before the record has left it, loses the reset as any network can. The hold timer then ends the session.
With the crash 1 ms after the reset, that happened in 9 of 11 rounds in which the owner held a door, and in none of 13 others. At the script's 10 ms, on four busy cores, it happened in 1 round of 17.

**The test.** `a_reset_that_was_put_off_moves_with_the_session`. The tables in `fsm_tests.rs` list the new record, and are otherwise as they were.

**The cost.** A new record (version 7 of the protocol).

**Why the rest is open.** Could the next owner find out by probing? It already probes, and tried on Linux 6.18, a host that no longer has the connection sends nothing in answer to a signed segment, as it has no key for that port.
So to signed probes a dead connection looks just like a peer that is out of reach, whose session must last its hold time (P8). Only the hold timer, or BFD with the peer, can end it.
An unsigned ACK does draw a reset there, which echoes a number of our choice. But that reset is unsigned too. To heed it would let anybody on the path end a signed session, which the key is there to prevent (RFC 2385), so this was not built.

Forged resets led to the same end, as they displaced the real one among the three that a node keeps for replay. A node now keeps only resets that pass the signature and TTL checks (`FORGE=1 signed_reset_lost_in_takeover`). That costs the ingress node one MD5 for each reset of a known connection.

**It is now a stated limit.** The argument was checked again. Two runs give the survivors the same authenticated packets, none: the peer has reset, or is out of reach. P8 needs the session kept in the second, so it is kept in the first.
The reset was never taken in, so P2 and P3 do not speak of it. The argument covers a reset that died with its node. A flood in the peer's name can also still have it policed.

**No other attempt is in sight.** One more was weighed: to dial the peer after a failover, as a speaker that takes a second OPEN has given the first connection up. But a live peer with graceful restart ends its session for that OPEN (RFC 4724 section 4.2), and a host whose daemon has crashed has no key, and answers a signed SYN with nothing.
The case still shows the bug, last in one round of three.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
