# Bug 160: a session that we cut off let a withdrawal overtake another peer's path

**How it showed.** In a test of a lone worker, written for a doubt that the reading of the shards had left. A prefix that always had an acknowledged path left the Loc-RIB for a moment (P2, I8). It was not seen on real processes.

**Cause.** One peer withdraws a prefix, while a second one's path is acknowledged and waits behind a full feed. The withdraw barrier waits for that, and has passed a third peer. That one now announces the prefix, and
we end the second at once: by `peer clear`, for memory, for a limit or a bad message, or by a new configuration. Its input is never parsed, so the barrier finished with the third peer's path still on its way.
A shard that evicts a peer ignores its feed, with the same result.

**Fix.** The owner that commits such an end says `CutOff` ahead of its answer, as does a new owner that commits any end which its predecessor had proposed. A barrier that hears this, or whose own shards evict a session, asks all slots once more.

**Still open.** It asks only once more. A gap remains if the third peer is cut off in turn, during that second question and with its path unparsed, just after a fourth one's was acknowledged.
`a_withdrawal_waits_for_a_question_during_which_no_session_is_cut_off` is expected to fail. A peer can have itself cut off at will, so to ask until none has been would let it hold every withdrawal up, as in bugs
[9](bug-09-second-connection.md) and [10](bug-10-endless-replay.md). To parse the input first, as after a reset, would import what a limit, an eviction or a new configuration is there to keep out.

**Tests.** In `node/src/sessions/slot/cut_off_tests.rs`, `a_barrier_waits_for_the_path_that_followed_that_of_a_cleared_peer` and the two after it show the gap if the barrier ignores the news.
`sessions_that_are_cut_off_hold_a_withdrawal_up_for_one_more_question` shows the bound. Limits, bad messages and new configurations end a session by the same record, and have no test of their own.

**Cost.** A barrier during which a session is cut off takes two questions. One more message in version 6 of the protocol.

**A second reader** found one end that said nothing: that of a connection whose OPEN was still unparsed, with an UPDATE acknowledged behind it, which the barrier does wait for (bug 9). It now says `CutOff` too, so such
a connection can cost a second question. `a_connection_can_be_cut_off_ahead_of_its_open` fails without that. By reading, `CutOff` is ahead of its own node's answer, as both take one queue and one channel.
The three cases of bugs 9 and 10 passed again. One doubt was not tried: if a slot moves twice in one question, the owner between may commit an end after its own answer, and nothing orders its `CutOff` ahead of the last owner's.

**Attempts to close the gap.** `so_it_does_if_the_path_passes_through_sessions_that_began_later` shows it on a whole worker, and is expected to fail.

- *Ask until no session is cut off.* This was built. Both expected failures passed, but with a cut-off in each question the withdrawal had not come after 100. It was taken out again.
- *Count only sessions that are older than the barrier.* The new test's path passes through sessions that are not, so the gap stays.
- *Count each address once, or ask for a limited time.* A peer can connect again, and a chain can outlast the time. These narrow the gap, and let peers delay every withdrawal for longer. They were not built.

No rule that hears only `CutOff` can do it: a chain of hand-overs and a peer that means to hold us up say the same. For that reason the decider's two tests cannot both pass, whatever the rule.
What is left to try is to name the prefixes in the dropped input without importing them, and to hold only those for the next barrier. A peer could then delay only what it announces. That needs a new message, a paced
parse of an ended session on whichever copy owns it, and an answer for input that breaks the parser. It was not built.

A third reader only read the change for connections ahead of their OPEN, and ran nothing: whoever can open one can cause the second question, but no number of them a third.
