# Bug 160: a session that we cut off let a withdrawal overtake another peer's path

**Mended since** by the second of the five ways below. A barrier now asks again after every `Cost`, with no limit, and once it has had to ask twice more it has
[all input held](../../one-quiet-barrier.md). Without new input there is soon none that a session could take along. The two expected failures pass.
`sessions_that_are_cut_off_for_ever_hold_a_withdrawal_up_only_until_all_input_is_held` replaces the two tests of the limit of 2 s, and allows 4 questions, for any mix of causes, where those allowed 501.
A session that is cut off in the hold, with unparsed input from before it, may cost one more question, and there are only so many.
The price is that peers who are evicted again and again can have everybody's ACKs held for a fifth of the time. The rest of this page is as it was before that.

**How it showed.** In a test of a lone worker, written for a doubt that the reading of the shards had left. A prefix that always had an acknowledged path left the Loc-RIB for a moment (P2, I8). It was not seen on real processes.

**Cause.** One peer withdraws a prefix, while a second one's path is acknowledged and waits behind a full feed. The withdraw barrier waits for that, and has passed a third peer. That one now announces the prefix, and
we end the second at once: by `peer clear`, for memory, for a limit or a bad message, or by a new configuration. Its input is never parsed, so the barrier finished with the third peer's path still on its way.
A shard that evicts a peer ignores its feed, with the same result.

**Fix.** The owner that commits such an end says `CutOff` ahead of its answer, as does a new owner that commits any end which its predecessor had proposed. A barrier that hears this, or whose own shards evict a session,
asks all slots again. One question without a cut-off is a proof: each path that was acknowledged when it was asked has reached the shard. How long the barrier waits for such a question depends on the cause.

| cause | who can repeat it | the barrier asks again |
| --- | --- | --- |
| `Order`: `peer clear`, a new configuration, a takeover | the operator and the cluster | always |
| `Cost`: an eviction, a quarantine, a failure of the parser | an evicted address, after 30 s; a range or a quarantined peer, at once | for 2 s from the first, and at least once |
| `Refusal`: a bad message, a NOTIFICATION, `max_prefixes`, a refused connection | any peer, at once | once |

A refusal loses no path. All that came before the message is fed ahead of the end, and what follows it in the stream comes after the session's end, as on any router. Its one question is only a margin.
Resets and the send hold timer parse the input first, and the hold timer does not run while input waits.

**A slot that moved twice.** The owner in between was never asked, so its `CutOff`, or its last routes, could come after the barrier or be lost with it. Now every node in service answers the question that follows a move,
and a barrier is void if any node leaves service.

**What was left then.** A gap remained if every question has a cut-off, two of them for `Cost` and over 2 s apart, and the prefix's only path passes from each of those sessions to the next unseen.
`so_it_does_if_every_question_has_an_eviction_for_seconds` was expected to fail, and so was the test after it. Where a question takes over 2 s, two such sessions are enough.

**No rule closes it within the invariants.** Let an import policy make 64 KB of a small attribute set, and a peer withdraw so many prefixes that one such path for each is past the budget. Addresses of a range announce them all,
with distinct sets, each just before the last is ended, and go on for ever. Until a session's input is imported, nothing tells it from an honest one, so what is done to it before then is done to honest peers too.
Either some moment comes at which no session has acknowledged paths for those prefixes, or none does. That leaves five ways, and each breaks something.

| such a moment | how | what gives |
| --- | --- | --- |
| comes | The next session is ended together with the last, as when evictions are batched. | An honest peer loses its session for another's cost (P6, I11). |
| comes | The next session's ACK is held back until the last has ended. | An honest peer's ACKs wait behind another's data (I11, I12). |
| never comes | The old routes are replaced, as when evictions are deferred. | The budget (I9). |
| never comes | The old routes stay. | Peers keep another's withdrawn route alive for ever (P2). |
| never comes | The old routes are withdrawn. | I8. |

We take the last, after 2 s, as it harms only prefixes that have just passed through evicted peers. The second is the only other that gives no wrong answer and ends no session by design: after 2 s, every node would stop acknowledging input until
a question had no cut-off. It was not built. It needs a new message between nodes, and lets whoever can be evicted again and again stall every peer's input, KEEPALIVEs included, for as long as their own takes to drain.

**Four attempts for input that would fit** were built, and tried on a lone worker. None was kept.

| attempt | what came of it |
| --- | --- |
| Parse an evicted session's input ahead of its end, as for a reset. | The first expected failure passes, but only because it evicts at the slot. The shards that evict a peer ignore its feed, so the gap stays: `so_it_does_if_the_shards_evict_one_in_every_question_for_seconds`. |
| Also let the shards import it until it ends. | The node passes its budget (I9): `a_node_that_import_policy_fills_has_the_peer_closed_on_another` fails. |
| The same, until the node has grown by 1 MB. | No gap with 0.5 MB of routes ahead of each path, and the same gap with 2.4 MB. The peer chooses which. Each eviction can take that much more just when memory is short, and peers that crowd a route took over ten times the processor time. |
| Wait for a question without an eviction, and let no new session in meanwhile. | No session need be new. With 200 that were established beforehand, and evicted five a second, the withdrawal was still waiting after 40 s. With the limit it took 3.8 s. |

Of the last, only the wait was built, as the test has no new session to refuse. A longer limit than 2 s would only move the gap, and give such peers that much longer over all withdrawals.
The first three cannot help a session that is quarantined or fails the parser, as it is its input that cannot be read.

**A script that clears peers** could hold all withdrawals up for over 30 s with no route changing, if in every question it hit a peer whose KEEPALIVE or OPEN was acknowledged and unparsed. Any message counted as lost input.
Now only an UPDATE does, or a broken header. So `Order` needs no bound of its own: once the input is quiet, the next question drains it, and the one after that has no cut-off.
`a_script_that_clears_peers_holds_no_withdrawal_up_once_the_input_is_quiet` failed before. It was not seen on real processes.

A second reader tried to break that, and could not. `an_update_is_noticed_behind_any_other_messages_and_from_its_last_byte` hides UPDATEs of the least and the greatest length behind other messages, whole and cut short.
`no_gap_comes_of_a_cleared_peer_whose_last_unparsed_input_is_no_update` clears a peer at each step of its path's way. The first fails if only one message is looked at, and the second if no UPDATE counts.

**Tests.** In `node/src/sessions/slot/cut_off_tests.rs`, `a_barrier_waits_for_the_path_that_followed_that_of_a_cleared_peer` and the two after it show the gap if the barrier ignores the news. The next three
(`…_sessions_that_began_later`, `…_new_configurations_end_them`, `…_they_are_evicted`) show it if the barrier asks only once more. `what_a_peer_sends_is_never_a_cause_to_ask_again_and_again`,
`sessions_that_are_cut_off_hold_a_withdrawal_up_for_one_more_question` and `evictions_hold_a_withdrawal_up_for_two_seconds` show the bounds. `a_barrier_hears_from_a_node_that_had_a_slot_between_two_questions`
and the test after it cover the two moves, on the barrier alone: no gap from that was shown on a whole cluster.

The decider's two tests once gave it the same news and wanted different answers, so no rule could pass both. Each now names its cause, and wants the same number of questions as before.

**Cost.** A barrier during which a session is cut off takes at least two questions. While evictions come in every question it takes 2 s and two questions, and a withdrawal may wait for two such barriers.
A node's departure costs a running barrier, also if it had answered. One more message in version 6 of the protocol.

**A second reader** of the first fix found one end that said nothing: that of a connection whose OPEN was still unparsed, with an UPDATE acknowledged behind it, which the barrier does wait for (bug 9). It now says `CutOff` too.
`a_connection_can_be_cut_off_ahead_of_its_open` fails without that. By reading, `CutOff` is ahead of its own node's answer, as both take one queue and one channel.

**A second reader of the causes** found that the 2 s ran from the barrier's first question, so after 2 s of `peer clear` a single eviction made a gap. They now run from the first question with an eviction:
`so_it_does_if_one_is_evicted_after_others_were_cleared` failed before, and `nothing_renews_the_time_that_evictions_have` shows the bound. Each of the three rules (the causes, the owners in between, departures)
was taken out in turn, and its tests failed. The rest was only read:

- No peer can bring about an `Order` alone. Its end can be in a journal that a new owner commits, but once for each move, and its UPDATE there voids the barrier anyway.
- `Order` has no bound. A script that clears a peer with an unparsed UPDATE in every question holds all withdrawals up while it runs, as one that keeps changing the configuration always did. That is the price of I8.
- A paused node without slots now holds up the question that follows a move, until it is taken out. That voids the barrier, and the next does not ask it.
- The argument that no rule closes the gap holds for input past the budget only, as it says. What would fit was tried later, as above.

**Wrong guesses.**

- *Ask once more, whatever the cause.* This was the first fix. Two cut-offs in a row made a gap, also those of an operator.
- *Ask until no session is cut off, whatever the cause.* This was built. A peer could hold every withdrawal up, as in bugs [9](bug-09-second-connection.md) and [10](bug-10-endless-replay.md).
- *Count only sessions that are older than the barrier.* The path can pass through sessions that are not.
- *Name the prefixes in the dropped input, and hold only those* (on paper). That takes the second way out above. A peer that writes a bad message and then an UPDATE could keep any withdrawn route alive, even one that
  its import policy denies. Nor can a report hold back one route, so it would still hold up all withdrawals from peers to which a backup is hidden.
