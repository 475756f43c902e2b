# Bug 97: on a narrow card, a restart kept KEEPALIVEs waiting for seconds

**How it showed.** In `narrow_paced_takeover`, 160 peers flood three nodes that have 30 Mbit/s each, and one node is restarted. On a busy machine, one peer's hold timer of 3 s expired.
In `narrowing_paced_takeover` the cards fall to 8 Mbit/s shortly before, and 24 and 155 sessions ended in two runs.

**Cause.** We sampled each connection. While the restarted node got its copies, those took 2 to 3 of a survivor's 3.75 MB/s, and the journal between the survivors had 0.15 to 0.45. Right after the crash the feed took as much.
Links that share a card do not even out: the survivors' round trips passed two full cards and the joiner's one, so their credit fell and its did not.
And a KEEPALIVE waits for its slot's turn, behind a quarter of the link's credit for each of some 80 slots.

**Fix.**
- The slots' shares of a link add up to about twice its credit (`journal/links.rs`), so a round of turns is short whoever else takes the card. The rest of the input waits outside the journal, where a KEEPALIVE overtakes it.
  A part of a flood needs credit however small it is.
- While slots wait for a standby's link whose credit a queue has cut, a copy has only half of that credit on its way.
- A joiner first holds back the slot's bulk as a standby does. Commits wait for it once its backlog has left.

The longest silence at any peer, in single runs:

| | before | now |
|---|---|---|
| 30 Mbit/s | 1.6 s; 2.1 s | 1.4 s, and mostly under 1 s |
| 12 Mbit/s | 2.2 s | 1.0 s |
| 30, and then 8 Mbit/s | over 3 s, twice | 1.8 s; 1.2 s; 1.5 s; 1.4 s |

**Tests.** In `slot/link_tests.rs`: `a_small_record_commits_soon_however_many_slots_flood_a_narrow_link`, which saw 7.9 s before, `a_copy_keeps_little_in_the_card_while_a_standbys_link_is_short_of_it`
and `commits_wait_for_a_joiner_only_once_its_backlog_has_left`.

**Cost.** A copy is slower while a card is short. On a crowded link input goes in smaller orders, and ACKs come no sooner: 160 least windows are two seconds of 2 Mbit/s.
The peers' median retransmission timeout is about what it was, but the longest rose from 4 to 5 s at 30 Mbit/s, and from 4 to 8 s at 12. No session ended for that, also not in a drain at 8 Mbit/s. No format changes.

**Wrong guesses.**
- Narrower windows, which were tried first as part of [bug 21](bug-21-paced-takeover.md), only made it rarer.
- With even shares, the longest timeout was 7 s at 30 Mbit/s. So three quarters go by how much each slot has to send.
- Counting only the input that a slot had left behind made the demand look like nothing whenever all of it had fitted, and it then fitted again.

**A second reader** reran both cases and that of bug 21, which passed, and saw the three tests fail without the fix. There were two holes.

- A crowded link now leaves a slot room for one or two offers at a time, and its oldest sessions always took that. Of 40 sessions in one slot, 32 were sent no UPDATE for as long as the flood lasted. They now take turns
  (`the_sessions_of_a_slot_take_turns_at_its_room_for_output`).
- While a joiner's backlog left, only the records of new output counted, and not the chunks that they name. So a new backlog grew, and commits then waited 2.4 s for it. The chunks now count, and the wait is 0.2 s
  (`no_new_backlog_of_chunks_piles_up_while_a_joiners_old_one_leaves`). The cost is that the slot's clients get no UPDATEs until the old backlog has left.

Both cases passed again after that, and so did 360 seeds. Lost wake-ups, a follower that goes away and sixteen nodes were only thought through: a slot with nothing waiting has room, and one with something waiting gets a receipt.
While a standby's link is short, a far joiner gets about 32 KiB in a round trip. So by our reckoning a slot with a full table may miss the 120 s that a copy has, and be copied only after the flood. That was not run.
Two of the patches that put old bugs back no longer applied, and were rewritten. `input-without-credit` then passed its story, perhaps as the window now bounds that input too. It now names `a_small_record_commits_soon_…`, which catches it.

**A third reader** measured how long a slot's UPDATEs now pause for a joiner, on two workers with virtual time. With 170 flooding slots and offers of 256 KB it was 1.6 s at 8 Mbit/s and 5 s at 2.7. Commits waited 0.13 s at most.
A dead or stuck joiner was only thought through: the pause ends when the log drops it, as before. A copy did miss its 120 s in the simulator, also to a near joiner ([bug 134](bug-134-slow-copy-begun-again.md)).
Those runs also found [bug 135](bug-135-queue-taken-for-distance.md).
Both rewritten patches are caught by the tests that they name. `a_flood_of_input_holds_…` still passes with `input-without-credit`.

`narrowing_paced_takeover` has since failed once more, which is [bug 207](bug-207-restart-on-fallen-cards.md).
