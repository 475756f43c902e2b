# Changes of tests, read by somebody else

A test that is changed to pass must stay as strict. A second reader, who wrote none of them, checked the first six.

## Three that made tests steady

| commit | what it does | as strict? |
| --- | --- | --- |
| 47a3cf4, `interop` | FRR gets `coalesce-time 0`. | Yes. No check, limit or route changes. FRR now sends its first routes a second sooner, and not in one batch. That batch was no case of its own for Stratus, whose peers send whole tables in every other scenario. |
| d7c926d, `backbone` | The capture reads all that has arrived before closes are excused, or blamed. | Yes. The same peers are excused at the same steps. A close of one of those peers in the wait, which is some 20 ms on a quiet wire, is now excused with them. `blame_closes` is stricter: a reset that had not been read could be excused later. |
| ef0f0ac, the watchdog | It also counts the bytes that the thread has read from disk. | Yes: it changes the program and no test. A loop that keeps reading from disk is not condemned, as one that kept faulting was not before, and no guarded stage reads files. Without `/proc/thread-self/io` it is as it was. |

These three were read, and not run again.

## Three that covered less

Each was undone on ef0f0ac, and run. **None hid a failure in these runs.**

| commit | what it gave up | undone |
| --- | --- | --- |
| 953867f, overload comes last | Large routes never meet an expired Restart Time, a partial fault or a dismissal. | The 150 first seeds with `overload` pass in either order. The old one takes 28% more processor time. |
| 48ea06a, a lighter `policy-edit` | Sixty feeds no longer load one after another, so a prefix is not decided and sent again for each path. | Seeds 1 and 2 pass on eight cores, with no session lost and at most 447 MiB of 1,024. Seed 1 takes 67 s against 29, and the peers are sent 11.8 GB against 3.1. |
| 2fab6ac, a longer excuse after loss | After 40% loss, a node may be taken out for up to 3 s longer without blame, and a deaf peer be closed as much later. | The first 500 seeds, and the first 300 with `partial`, pass without it. |

The first two traded cover for time. What the old `policy-edit` shows is a price: a group that gets all paths is sent four times as much when feeds arrive in turn.
The third is right on its face, since a connection does stand still until its lost packet is resent. The seed that called for it was not recorded, and we found none.

## Two that now name a cause

c3c65a5, for [bug 160](bugs/sessions/bug-160-cut-off-with-unparsed-input.md). The decider's tests had given it the same news and wanted different answers.

| test | as strict? |
| --- | --- |
| `a_withdrawal_waits_for_a_question_during_which_no_session_is_cut_off` | Yes. It wants the same three questions for `Cost` and `Order`, and is no longer expected to fail. It fails if the barrier asks only once more. It leaves out `Refusal`, which loses no path. |
| `sessions_that_are_cut_off_hold_a_withdrawal_up_for_one_more_question` | For `Refusal`, yes: the same numbers, and it fails if the barrier always asks again. For the other causes its bound is gone, by intent. Evictions have one of 2 s, with a test, and the operator has none. |

So the first rests on a claim: what follows a bad message or a passed limit comes after the session's end. It is right. RFC 4271 section 6 and RFC 4486 section 4 end the session at that message, whatever TCP has acknowledged.
What is ahead of a bad message is fed (`what_is_ahead_of_a_bad_message_is_fed_and_what_is_behind_it_is_not`). By reading, so is the UPDATE that passes a limit, a replay that meets either voids the barrier,
and a limit that a new configuration lowers is an `Order`.
## Two later ones

**The capture, for bug 178,** is as strict, but for the false alarm. It newly lets off only a FIN or RST on a connection whose peer had a later one when a phase with `may_drop` ended.
The lab's peers only call, and have one connection at a time, so they have given that one up. Resent bytes are still compared on it, and the peers still report each session that ends.
The shorter list of findings changes no verdict. `deaths`, `partition` and `maintenance` get the same excuse as `power`.
`hostile` and `planted` excuse just before the capture ends. In `backbone` a majority always runs, so a peer's FIN or RST is not held up for long, and each step waits for the close that it excuses. This was read, and not run.

**`markers_may_be_parsed_again`, for bug 156,** still asks for three exact dates, on the same sides of both beginnings, and fails with the old ones. It is now told where the last beginning was.
That the callers know this rightly is left to three mixes in `stale_tests.rs`, which fail if the owner does not note it.
## Those of bugs 136, 157 and 172

A second reader compared these with what they replaced. All are at least as strict.

| test | what changed |
| --- | --- |
| `a_deaf_leader_among_throttled_…`, `…_that_pause_for_half_a_second_…` | They must now pass, with the same limits, on their old seed and 19 more. |
| `heavy_loss_on_all_links_…` | It was split. Its 30 runs at 10% must now pass, with the same times and check, as `a_stall_where_all_links_…`. Its run at 5% stays in the expected failure, and still fails by itself. |
| `most_nodes_are_not_taken_out_…` | It has the seed that it skipped, and the same limit. |
| `loss_both_ways_at_four_of_seven_…` | It must now pass, and is otherwise the same. |
## `sleepers` calls again

It failed at 1111831. A client called just as its owner was paused, was reset, and never called again. The case asked for more than is promised: the brief speaks of established sessions,
and [P1](../docs/guarantees.md#p1-a-session-outlives-any-one-node) lets a connection be made again if its OPEN had not been acknowledged. That run did not record whether it had been.
So we made 11,520 calls across 48 pauses, kills, partitions and drains. Of those 1,414 were reset, **each before any of its OPEN had been acknowledged**, and no established session ended. Five were reset a second time.

| change | as strict? |
| --- | --- |
| A client calls again after a reset, if its kernel says that none of the OPEN was acknowledged, and the call fell between a fault or a drain and the cluster's settling. | Yes, to the letter of P1. All its calls together have the 15 s that the one had. A reset at any other time or after that ACK still fails, and so do a FIN, a NOTIFICATION and silence. |
| The 0.2 s between hanging up and calling count from when the socket is closed. | Yes. A busy client closed it up to 0.5 s late, and so was rightly refused for having a session. |

Seed, load and faults are the same. The case passed, but no call in it was reset. A copy whose clients did nothing but reconnect passed too, with 1,635 calls across 19 faults, of which 5 were made again.

By reading, nothing among the guarding cases and the short audit has this weakness. The cases call only once the cluster has settled, and so do the audit's probes of bad input. Its routers call until they get through.

**A second reader** held the change against P1, whose sentence on an unacknowledged OPEN is the same at e0e26f4. **The old check was wrong,** as it failed on a call that P1 allows to be made again.
The new one had one hole: it asked only the socket's state, so a NOTIFICATION or a FIN was excused too if a reset followed at once and the OPEN was unacknowledged. Now the reset must itself be what ended the call.
With that it is as strict as P1. This was found by reading, and the case was not run again.
## The tests of the links, on a starved machine

This change came later, and is not among the six. At niceness 10 beside 48 busy loops on four cores, 6 of the 13 `links::tests` failed. Their dialers had threads of their own, and they went by the wall clock. A handshake then
outlasted its 3 s, so that a lane came up more often than the test waited for, and 150 MB did not cross within 20 s. Giving up such a handshake is what the program should do, so the tests were at fault.

Now each has one thread, and its dialers and deadlines go by a clock that counts a turn as 2 ms at most. All 13 passed under the same load, and 12 failed again with that limit taken away.

No count, size or limit has changed, and on an idle machine that clock is nearly the wall's. Two tests that deafen a connection now turn the kernel's timeouts off on it, so that the kernel can neither fail nor rescue them.
`an_idle_link_outlives_a_lost_probe` is about the kernel's own clock and keeps it, so a stall of over 3 s at the wrong moment could still fail it. Now it makes its fault anew, up to 20 times, if the deafness that should end after 1.5 s
has not by 2.5 s. That is decided before the outcome is looked at, and the times and the assertion are the same.
A second reader found that **as strict:** the first try that counts decides, and twenty that do not count fail the test. With the kernel told to give up after one lost probe, it fails.

**A second reader** compared each changed line, and found the tests as strict: the same assertions, sizes and limits. With the redialling taken out, `one_dead_connection_is_replaced_by_the_end_that_notices` failed after 3.06 s
by the wall, for its limit of 3. It is stricter in that the kernel can no longer rescue it. One thing differs: a single call that blocked the thread now counts as 2 ms, so a deadline would not notice it. Those of 20 s only ever guarded against a hang.

## `one_long_path_is_held_…` has other terms

Its 200 terms ended in `|^$`, which the index now tries once for all ([bug 47](bugs/containment/bug-47-long-import-policy.md)). So the path rightly took one step, and the test no longer reached the slices that it guards.
Since e1cbdaa each term ends in a way of its own. The path, the budget, the limit and the expected verdict are the same.

**A second reader** found it **as strict.** The old terms take six steps if no rest is shared, and the new ones take six. Without slices the test fails.
The old terms are kept in `nor_do_they_if_all_match_the_empty_path_too`, which fails if no rest is shared.

## `meetings` and `overlaps` roll back only what was a change

About one draw in a hundred changes nothing. Such an `apply` makes no version, so the `rollback` after it rightly undoes the change before, and the check failed for that: `BLOCKS=100 overlaps.py 7002 5 12`.
Now the mark is renamed in just that case. It takes no random number, and no expectation or limit has changed. `make test` runs neither script, and list.txt names neither.

Over 5,000 seeds for each command, old and new left the generator in the same state, and differed only in the 51 empty changes before a rollback. The other commands still draw theirs. The run above now passes.
The renaming comes from the outside check's copy, which did it for every command. A second reader checked that and narrowed it to rollbacks.

## The verdict of `make test`, for bug 208

Cargo's status now says whether the tests failed, and no longer a sum over its output. **A second reader** found that **as strict.** With the other steps stubbed, each of these failed the run and was printed at its end:
a failing test, one that fails in its namespace, a test program that aborts, a compile error, and 13 other steps in turn. So did a second run that aborts, exits early or matches no test. By reading, the last two used to pass.
All that is newly let off is a counted failure while cargo succeeds. No test can cause one, as each that starts another checks its status or keeps its output.

In 1,000 runs of the four quick tests, all of which passed, the old count was wrong 137 times, and 19 times just as in CI. The new one never was.

## Four tests that a second reader judged weaker

| test | what it had lost | now |
| --- | --- | --- |
| The forecast's asserts of no warning (399) | They had been given more memory, by a wide margin. | The old figures cannot come back: for those very nodes a warning is right, as outranked paths may win. `the_warning_begins_exactly_where_…` holds the threshold to 1 MB from both sides, which no older test did. |
| `unsaved_release_is_undone` (325) | After a failure it asked nothing more. | With full disks the command must fail and say why. If the release is then lost, the same command must succeed with room, and outlast the same cut and restarts. A success with full disks cannot be demanded, as it could not be kept. |
| `events_omit_a_silent_node` (406) | It took the warning anywhere in the output, and any word on stderr. | The last line must name that node, and no line another. The control must have the event and no warning. It fails at `8aa0b049`. |
| The test of readers' turns (272) | Nothing showed that a reader who waits holds up no other. | `a_reader_that_stalls_keeps_no_other_reader_and_no_change_waiting` does, for earlier versions too. The turns themselves are gone. |

## Fixes that were taken out, to see their tests fail

Each part of these fixes was taken out alone. Where the last column names a part, it had no quick test, and its new one fails without it.

| fix | parts | had no test |
| --- | --- | --- |
| 289 | 6 | A known outage starts the 2 s again: `a_known_outage_does_not_even_make_it_late`. |
| 348 | 3 | Both calls of the dialer: `the_dialer_turns_to_an_earlier_authority_…`. |
| 385 | 4 | Shards at rest: `an_addition_in_a_new_zone_is_judged_with_its_shards_at_rest`. |
| 399 | 4 | That the nodes are asked at all, for IGP costs and for an ended session: `the_memory_is_forecast_for_each_change_…`. |
| 402 | 3 | An option outranks a variable: `a_variable_that_names_a_socket_…`. |
| 403, 404 | 3, 2 | The node's marks and its id: `the_history_marks_rollbacks_and_keeps_its_id`. |
| 415 | 2 | The line itself: `a_follower_is_told_of_events_that_it_did_not_read_in_time`. |
| 391, 396, 397, 401, 406 | 2, 1, 1, 3, 1 | |
| A dump to a descriptor | 1 | |

## `history.py` took a table that was never acknowledged for one that had come

With `WIDE=6`, seed 94002 failed `order`, `gap` and `eor` in two runs of three. In both logs a source had restarted, sent its table again, and restarted once more before that was acknowledged.
The routes that were still stale then go, as RFC 4724 and S7 say. The checker knew that only for a source that had not sent its End-of-RIB.

It now allows that loss for just those routes of which the session has had nothing acknowledged, and only while its repeated table is unacknowledged. The workload, the draws and all other checks are the same.
With every restart doubled, the old checker failed three runs of three, and the new one none. `SPOIL=gap`, `order` and `eor` still fail.

**A second reader** found it **as strict** as S7 allows. The allowance was used in none of 70 ordinary restarts, and a source whose restarts really lose its routes failed 2,394 times.

## A verdict that lands just after the repair

`it_seldom_does_and_nothing_else_goes_wrong` counts the runs in which [bug 135](bugs/flow/bug-135-queue-taken-for-distance.md) takes a node out, and allows 12 of 96. It stopped counting when the cards widened, so a verdict
on round trips from before that, which landed a moment later, failed it as another fault. With exact views that happened in one run, beside seven that were counted. It now counts for `AFTERMATH` (1.5 s) longer, which every other story grants
after a repair. Such a run counts against the limit, and is not excused. The limit, the timings and the load are as they were.

## The cases, once a cluster is created by a command

[The design](cluster-identity.md) lists what was given up.

**Only the set-up changed** in all that are not named below: `Site.found`, `Site.prepare` and `Net.start` run `cluster create`, and a bench or a fresh start thereby has an id of its own.
The five rows that were expected to fail for bugs 221, 222, 348, 424 and 443 now have to pass.

**These follow a new procedure,** and keep their verdict:

| case | change |
| --- | --- |
| `recover_with_inline_nodes`, `removed_node_holds_nobody`, `one_disk_still_outranks_several`, `survivors_bar_each_other` | `recover` runs on a stopped node, and the others get the id. The third needs `--discard-newer`, as the bench's disk might be the last copy of something. The fourth now also requires the change to be in force. |
| `sound_node_learns_a_strangers_record` | It restores by `create --from`, which needs n3 too, so n3 is switched off just afterwards. |
| `witness_leaves_four_down`, `leavers_alone_confirm`, `added_node_bars_every_change`, `old_secret_keeps_two_down`, `overlaps` | They no longer fall back on, or try, a recovery over the API. |
| `statements history` | It failed on f675947c too, as undoing a rollback takes a dry run. It now requires that refusal, and then makes the dry run. |
| `statements lone_file`, `first_start` | A node that is cut off with an empty disk must now found nothing, where it had to give its cluster up later. Empty disks are created first. |

**These ask less:**

| case | what is no longer asked | why |
| --- | --- | --- |
| `half_confirms_a_change` | That three disks of four have the change, and that a cluster forms without n0. | An added node has no vote until it has saved, so two of three are a majority. The change must still be in force at the end. |
| `misled_node_misleads_all` | That a forged record with our own id is refused. | Secrets are gone, and a stolen key is a stated assumption. The removed node's record now has another id. |

**These are replaced** by rows of `procedures.py`, which also kills a command before each of its writes, and of `wrong_disks.py`:

| gone | its mechanism | row |
| --- | --- | --- |
| `recover_dies_after_founding`, `recover_hides_its_founding` | a recovery in several steps, on running nodes | `procedures recover` |
| `full_survivor_admits_nobody`, `survivor_is_overwritten`, `lone_survivor_claims_most_disks` | nodes that were given up, and stayed in the configuration | `procedures alone`. The survivor is now a cluster of one, whose disk is its majority. |
| `second_growth_brings_old_rules`, `unchanged_lone_file_is_lost_silently`, `grown_cluster_gets_impossible_advice` | growth from one node by a new file | `procedures alone` and `grow`. The changes must be in force, where a line `Missing` used to do. |
| `advised_stop_ends_both_clusters`, `broken_rival_stops_the_real_cluster` | the advice of a failed recovery | `wrong_disks rival_stops`, also `broken` |
| `typo_founds_a_rival`, `misspelt_nodes_found_a_rival`, `misplaced_nodes_found_a_rival` | counting a file's nodes | `wrong_disks lone_disk` |
| `called_lone_node_serves_on` | the same | `wrong_disks lone_file` |
| `missing_is_silent_while_down`, `missing_goes_with_its_keeper`, `one_old_disk_outranks_all`, `late_mount_is_overwritten` | empty disks that form a cluster | `wrong_disks lost_disks` and `late_mount`. They must form none. |
| `lost_rollback_is_not_missed`, `kept_file_bars_its_own_return` | the line `Missing` | `wrong_disks copied_back`, also `removal`. **Weaker:** the kept record is named in that node's log, and no longer by `show cluster`. |
| `reverted_certificate_loses_the_retired_key`, `new_authority_lets_a_rival_form stopped by_hand` | retired keys | `new_authority_lets_a_rival_form`, whose empty disks form nothing |
| `dry_run_before_the_id_is_forgotten` | notes by time | `first_backup_forgets_a_dry_run`, also with `CONTROL=1` |
| `early_node_stops_a_lone_one`, `new_command_cannot_disable`, `old_images_pass_a_member_over`, `other_release_*`, `way_back_*`, and the forms of two others that needed `OLD_STRATUS` | running beside, or going back to, a release that has no id | `procedures migrate`, with a real disk of each format. None of them was in `list.txt`. |

## Two that bugs 434 and 454 reversed

- `the_last_rack_drains_while_the_others_are_on_trial` had a peer pretend that two trials had helped, which nothing can tell from bug 434. Its peers now stay silent, and the drain must still pass.
  The old story is `but_not_until_a_minute_after_trials_that_helped`, where the drain must be refused, and pass later.
- `nodes_that_are_short_of_memory_can_be_given_another` required that four to eight nodes, 96% full, accept another. That closes feeds. They must now refuse it unless forced, and accept it at 42%. Three must still accept it.

`so_it_is_among_three_nodes_while_several_peers_pretend` is unchanged, but passes by luck. With bug 434's fix it lost a session in one of its 36 runs, until the new bootstrap shifted all timings.
Over 60 timings, 2 of 360 runs lost one with that fix's messages, and 1 without. That is what [bug 196](bugs/ingress/bug-196-all-nodes-accused-at-once.md) left open, and any change of timing may bring it back.

## The paged Loc-RIB

- The tests of tombstones, of the history's blocks and of a shard's overflow went with those. `loc_rib/tests` has the same questions for undo logs, and its search replaces `interleaved.rs`.
- `an_entry_stays_old_for_a_location_whose_best_path_stays` tested a date that entries no longer have.
- `select/tests/model.rs` told a needless decision by an entry's index, and now counts the changes. A test of the barrier compares with `>=`, as a proof is now a change itself, and checks the fallbacks too.
- `lull_closes_a_crawler.py` and `reviews_pass_the_budget.py` waited for a closing pass. They now wait until their clients are behind. The second then fails: [bug 483](bugs/export/bug-483-slow-readers-share-no-chunks.md).

## Rust tests that the cluster's id changed

- `peers_that_accuse_all_racks_at_once_do_not_keep_a_faulty_one_announcing` runs on for 10 s if a rack is still away on its fourth trial, which by design lasts 40 s once it has helped.
  The new start-up moved the timings. Before it, the story failed so in 1 of 80. We first took that for a sixth trial, and waited in every run, which was weaker. It now also demands that some rack always announces.
- `heavy_loss_on_all_links_takes_no_node_out_by_chance` and `loss_at_four_of_seven_takes_none_out_by_chance` are expected failures. Their seeds no longer showed bugs 157 and 172, so they have new ones that do.
- `founders_that_lose_their_large_packets_leave_it_to_the_others` and `a_majority_forms_a_cluster_and_a_minority_does_not` follow a loss of power, as a first start needs every node. Their limits are the same.
  `a_node_leaves_its_old_generation_although_its_fellow_voters_were_removed` waits until the first record is saved.
- A forced removal that leaves half in service must now be refused. Large additions and removals must now succeed, also in the simulator.
- `faults/rivals.rs` became `faults/identity.rs`. Its tests of standings and kept files went, with `faults/strangers.rs`, the models of disks and of lists, and the tests of retired keys and of the recovery over the API.
- **Weaker:** the tests in `faults/durability.rs` in which a removed node forges a record are gone, as that is now an assumption.

## A second reader on the changes since 0.1.0

This covers the sections above from "A verdict that lands just after the repair" on, except that on the Loc-RIB. The verdicts come from reading the old and new tests and their checkers. None was run with its fix taken out.

| test | was the old one wrong? | the new one |
| --- | --- | --- |
| `peers_that_accuse_all_racks_at_once_…` | Yes, as trials double by design. | At first **weaker**: every timing had 40 s for 30. Now **as strict**, but for the runs in which a long trial is under way. |
| `it_seldom_does_and_nothing_else_goes_wrong` | Yes. It took a late verdict of bug 135 for another fault. | **As strict** in its count. A removal within those 1.5 s counts against the 12, whatever its cause, and recovery has 31.5 s for 30. |
| `nor_for_any_longer_than_without_it` (deleted) | **No.** It showed bug 333, which is not mended. | It was an expected failure, so no guard is lost, and the bound of 60 ms stays. The manual's promise was withdrawn. |
| `shrink_and_grow`, and the cluster's tests of generations, leaders and operations | They demanded refusals and first starts that are gone. | **As strict.** Large steps must now succeed. |
| The two that bugs 434 and 454 reversed | Yes, they demanded the bugs. | **As strict.** Each old story is kept with the opposite verdict. |
| The two expected failures with new seeds | They had stopped showing their bugs. | They guard nothing, before or after. |
| `survivors_bar_each_other` | No. | At first **weaker**: it no longer named the survivor whose disk lags, on which a change was in fact lost. Now stricter. |
| `misled_node_misleads_all`, and the forged records of `durability.rs` | No. | **Weaker,** with the guarantee. The removed node has another id, and so never links. |
| `wrong_disks copied_back` | No. | **Weaker,** as said above. |
| `half_confirms_a_change` | It is now, as the added node has no vote. | **As strict** about the change. |
| `witness_leaves_four_down`, `leavers_alone_confirm` | | Stricter, with no recovery to fall back on. |
| The successors of `typo_founds_a_rival`, `called_lone_node_serves_on`, `one_old_disk_outranks_all`, `recover_dies_after_founding` and `broken_rival_stops_the_real_cluster` | Their mechanisms are gone. | **As strict,** or stricter. |
| `lull_closes_a_crawler`, `reviews_freeze_slow_clients`, `end_of_rib_follows_old_rules` | They aimed at a closing pass, which is gone. | The verdicts and limits are the same. The first now sleeps 10 s, and no longer checks that its clients are behind. |

The other deleted cases were not compared one by one, nor were most tests of `rivals.rs` and `strangers.rs`. Two of the latter held a member to its generation when only one disk shows a successor.
`why_start_afresh` still has that rule, and the reader found no test that is aimed at it.

## Three that waited for a closing pass

The exact export has no closing pass, so these now make their change by how much of its table a client has. A second reader compared each with 0.1.0's. Loads, rates, limits and verdicts are unchanged, as are their rows in `list.txt`.

| case | verdict |
| --- | --- |
| `end_of_rib_follows_old_rules` (373) | As strict. It judges only markers that come over 10 s after the change, and in one run all three came after 22 to 26 s. |
| `end_of_rib_follows_old_version` (436) | As strict. In one run all eight came after 20 to 27 s. `FORM=paths` was read, and not run. |
| `reviews_freeze_slow_clients` (414) | As strict in its verdict; read, and not run. The change comes when most clients have half of the table, where they were in the closing pass. So more is left to send within the 30 s, but less is held under the old rules. |

The first two would pass without judging anything if their markers came within 10 s, as they would have before. None of the new triggers has been seen to fail on a faulty export, and none need meet its bug in the old one.

## The backbone's witness, and the audit's storm

A second reader found the first as strict. The second was a narrower fault, so the audit's `resort` now runs three empty disks beside two survivors.

- `backbone` expected its witness to hear of IPv4 routes with IPv6 next hops, which it cannot take. Only needless withdrawals met that. It now expects exactly the changes of the table that the witness is due.
- The audit's `storm` could empty most disks at once, after which the nodes now wait for a restore. Such a majority is restarted with its disks. `procedures.py` has the restore.

## Pacing by distance, the log between sites, and suspension

A second reader, who wrote none of these changes, compared them with 3a013fcf. They were read, and not run.

| test | change | verdict |
| --- | --- | --- |
| pacing: floods at a slow stage | One flood at 100 bytes a millisecond, or four at 400, may queue 350 ms, where it was 90. | **Less strict,** by design. Bystanders wait longer behind costly floods; see also [bug 620](bugs/flow/bug-620-many-costly-floods.md). |
| pacing: a long trip with no queue | It asks for 90% of the least rate, where it asked for 80% of the stage's: 6 to 19 times less. | **Less strict.** Only a timed load with all clients up now shows that such a flood gets the cluster's whole speed. |
| pacing: far sites | Trips of 400 and 700 ms became 340 and 640. The old two need only the least rate, a sixth of what they did. | **Less strict.** |
| `nor_does_it_among_three_nodes` (194) | None of 10 runs could take over 3 s. Now 6 of 100 may, and none 5 s. | **Less strict** for each run, with ten times the runs. That 4% were late before too was not checked. |
| `heartbeats_without_a_connection_for_the_log…` | Both of the node's connections are reported closed, where it was one. | The same assertions, but it no longer tries the single one. |
| `no_proof_is_given_for_a_state_that_was_old…` | Half of its seeds run over three sites. | As strict. |
| the faults' `checker.rs` | A suspended copy may become a joiner, and a suspension is not counted among the limits. | That copy has checks of its own. Tests that forbid limits do not forbid a suspension. |
| `no_departures_that_are_accepted…` | It goes through the table sizes that it drew. | As strict. |
| the expected failures of 157 and 172 | They search 1,000 seeds. | As strict. |
| the lull's | It went with lulls. | It showed nothing of peers. |

## Three tests that the new timings upset

A second reader saw a first form of each change. What they asked for is done, but they have not read that.

| test | change | verdict |
| --- | --- | --- |
| `a_lone_peer_is_helped_at_the_last_rack…` | Recovery is timed from when a rack's fourth withdrawal is 10 s old, as that lasts 40 s by design. | The old test was wrong. In such a run all recovery still gets up to 10 s more. |
| `a_lasting_flood_on_equal_cards…` (135) | Its four rates run side by side, and any other failure counts first. At 99 and 60 Mbit/s all twelve timings now pass. | As strict. To begin with the slowest, as we first did, hid the other rates. |
| `a_standby_takes_over_with_the_paths_that_it_has` | It waits for its flood to end before it counts. | The old test was wrong. As strict. |

## Tests that changed with RPKI, upgrades, rounds of floods and large crowds

A second reader, who wrote none of these changes, compared them with 97dcb383. They were read, and not run unless the row says so.

| test | change | verdict |
| --- | --- | --- |
| `try-separate-machines.sh` (c7a9839f) | A stall of 30 ms, where it was 100, shows that a fault has reached the nodes. | **Less strict.** Any gap of 30 ms between a client's UPDATEs that begins within 250 ms of the fault counts, so a busy machine can pass with no fault. It guards the lab, and no promise. |
| `services`: dialling again | In a phase with a fault, a PE that had read nothing could dial again. | **It was less strict than P1,** which allows that only while none of the OPEN is acknowledged. The reader added that condition, and nobody has read it since. In 14 runs that killed the leader in `connect`, 19 connections met it, and none failed it. |
| `services`: the judge | Routes that follow a right one are taken in a loop of their own. | As strict. Each still has its bytes, label and former state compared. |
| the lab's checker | Prefixes with the same input share a history, locations are judged side by side, and clients may have policies and ADD-PATH. | As strict for the clients that it had. Those with ADD-PATH are new, and may be sent a path that another beats. A timed client's next hop now costs 0 in named locations. |
| the export's search | A pull that passes other views may send their states. | **Less strict,** by design: a route may be sent and replaced in one pull. It must still end that pull in a state that was allowed before. Every run now has `crowd_views` 2. |
| `memory/tests.rs` | A joiner has 10 s to get its routes before it is made a standby. | The same assertions. |
| `change_tests`, `select/tests/gaps` | They settle only once nothing is postponed. | As strict. |
| `a_crowd_waits_out_a_load…` | It names its budget. | The same result is asked for. With a large budget there is no wait, which a new test says. |
| `interop-services` | ExaBGP may show AIGP as bytes. | As strict for the others. For ExaBGP the metric's last four bits are not compared. |
| `probation.rs` | It went with probation. | It showed nothing of peers. |
| `make test` | Test programs run side by side. | As strict: any program's failure counts, and the documents' tests still run. |
| three planted bugs | They follow the code. | The same mistakes. That the simulator still finds them was not checked. |
| `death_sheds_a_stalled_client` (504) | The second client misses 13,500 replacements, where it was 15,000. | A smaller load, which still tells the bug. Run once each: it passes, and fails with the fix taken out. The old one also failed at 97dcb383. |
| `migrate` | The reflector may close first in the phase `back`. | **Less strict** than its reason needs: in that phase any close is excused, even one before the router's Cease. Earlier closes and lost routes still count. |
| the lab's limit for P3 | A client that always reads slowly also gets the time that its bytes take. | As strict for the clients that it had. For the new ones the limit grows with all that we send in the phase, so it is looser than 30 s from their last backlog. |
| `backlog.rs` | Churn is no flood, and a withdrawn table counts sooner. | They follow the rule, and show nothing of peers. |
| `many_locations_take_nodes_out`, `hand-over` | Over 256 locations are possible, and the churn lasts 10 s. | The first is as strict. The second is new: its upgrade may now take 10 s, and not 3. |
| `backlog.rs`, again | The churn that must be no flood has one withdrawal or new route in twenty. Pure replacements are now [a flood](joins-under-change.md). | It follows the rule, and shows nothing of peers. |
| export's search | A peer that reconnects in the closing churn sends its memberships. | As strict: the bound on its marker is the same. |

## The model of best path, and parked routes

`a_sweep_may_be_decided_one_route_at_a_time` failed on [one seed](carrier.md), where a route had run out of fallbacks and waited for a barrier, as `select/proof.rs` intends.
The model now allows that for a route that is parked, and still demands the right choice after one barrier. The seed is kept, and fails with the old model.
A tester of the shards found the cause and proposed this change, and somebody else checked and made it.

## Five that followed changes of voters, disks and recovery

| test | what changed | as strict? |
| --- | --- | --- |
| `a_lone_node_starts_only_with_its_line_…` | Nodes that are no voters must not be ready (bug 975). | A second reader found it slightly weaker, so it settles again once they are voters. |
| `disks_that_fill_up_after_a_removal_hold_nothing_up` | A node that never saved must join without serving (bug 976). | The same reader asked for no change. |
| `a_caller_that_may_not_join_is_told_why` | The refusal must not have the id (bug 985). | It now matches the whole phrase, as that reader asked. |
| the lab's and the audit's wait for a settled cluster | The new state `unsaved` counts as serving, as such a node did before (bug 974). | As strict, by a second reader. It would not notice a node that stays `unsaved` on a healthy disk. |
| `wrong_disks.py rival_stops` | It takes the peer interface down for its mistaken recovery (bug 1207). | Slightly stricter, by the same reader, as it also demands the refusal. |

## Markers at a PE that has hung up

For [bug 1183](bugs/upgrade/bug-1183-memberships-case-fails-by-itself.md), `memberships_at_random.py` no longer judges an End-of-RIB or EoRR once its PE has ended (6e632aef). A second reader, who did not write that, read it and did not run it.

**The old test was wrong, and the new one is as strict.** `judge` already dropped the routes of an ended PE, so such a marker was held against a table that lacked what came before it.
Only the rest of one last read is let off. A marker ahead of a NOTIFICATION or a close by Stratus is still judged, as messages are taken in order, and `compare` still fails on every session that the test did not end itself.
The PE's next session must still get its VPN End-of-RIB and the exact table. Seed, load and limits are unchanged.

## Five that followed changes of labels, flowspec and BFD

Second readers read these, and did not run them.

| test | what changed | as strict? |
| --- | --- | --- |
| `codec/vpn.rs` | An ambiguous withdrawal has two keys (bug 911). | Yes. The old one pinned the bug. Neither checks which keys. |
| `select/tests/adj_in.rs` | A withdrawal's label is a condition. | It had lost the withdrawal without a label, which it now generates too. |
| `memberships_at_random.py` | It lists `add_path.families` (bug 1071). | Yes: it negotiates what it did before. |
| the Rust test of bug 1119 | It went with that fix. | No. Only the open case is left. |
| the control of bug 1157 | It is an FRR that has run for 130 s. | Valid, but not the same. The old one, `PRESERVE=1`, is an open case. |

## With protocol 16

| test | change | second reader |
| --- | --- | --- |
| `two_pretenders_bring_a_rack_without_ipv6_back_only_three_times` | One timing provoked six withdrawals, whose damping outlasts the 160 s that it waited. It now waits as long as those withdrawals earn. | Accepted |
| Bug 881's expected failure | Its seed stopped failing without a fix, and must now pass. | The bug needs another expected failure, and has none. |
| Bug 1154's test | It demanded 179 s for an absent source, which was bug 1153. | Accepted. It no longer checks that a later client gets the whole wait for a connected source. |
| The cases of bugs 920 and 924 | Their reading of the promise was wrong. | Accepted. 920's shows no fix, as there is none. |
| `two_clusters.py` | Its record leaves out the probes of bug 992. | Accepted. Nothing tests that `upgrade check` sends none. |
| `rival_stops`, and recoveries with `--with` | Only the set-up. | Accepted |
| The tutorial's peer over its limit | It needs `--allow-loss` since bug 1270. | None |
| `repeats_under_attack.py` | It no longer exits with 2 for the findings of bug 497, which has its own row. | None |

A second reader has since accepted the tutorial. In `repeats_under_attack.py` the reader found panics and time-outs excused too, which exit with 2 again.

## With protocol 17

| test | change | second reader |
| --- | --- | --- |
| `an_as_set_is_one_item_of_birds_path_mask` | It allows the listed line of bug 1441, and no other. | Accepted |
| `what_is_left_out_is_listed_…` | It expects the line of bug 1439. | Accepted |
| `birds_tests_of_a_prefix_hold_in_birds_families` | Its labelled channel has a table of its own, as bug 1528 lists a shared one. | Accepted |
| The scenario `migrate` | It expects the line of bug 1439. | Accepted |
| `a_filter_ends_with_rt_constrain`, `vpn_reflector.py` | The peer holds our default membership, which the preview did not count (bug 1422). | Accepted |
| The case of bug 1491 | It was made to pass if the report names the gateway. | Refused, so it is restored and the bug is open. |
| `table()` in `migration.py` | It excused repeated communities and empty segments. | Weaker, so it now excuses only the old reflector. |
| `old_reflector` there | It waits 60 s for a starved BIRD or FRR to start, not 10. | Accepted |
| Two forecasts of a new zone | They expected a refusal for a third zone, which fits since bug 419's fix, and now ask that of a second. | Accepted |
| `routes_that_return_from_other_origins_keep_their_positions` | It asserted the forgetting of bug 903. | Accepted |
| `hung_thread_is_noticed_late.py` | It no longer passes when the manual's row changes. | Accepted |

## With protocol 18

| test | change | second reader |
| --- | --- | --- |
| `a_source_is_awaited_while_it_takes_connections_…` | It asserted the 180 s of bug 1513, and now asserts 79. | Accepted |
| `a_restore_refuses_a_file_from_before_a_node_moved` | One row asserted bug 1462. | Accepted, as stricter |
| `a_pause_of_growth_leaves_a_table_a_trickle_…` | Its peer grows during the pause, not before it (bug 1587). | Accepted |
| The case of bug 1024 | The peer's total has our default membership, since bug 1422. It still fails on 0.2.0. | Accepted |
| `returned_routes_are_withdrawn.py` | A new form had raised the time limit for all. | As strict, but the old forms have their limit back. |
| The audit's `paths` | Its first change of rules did not wait, and empty tables were taken as proof that it had been applied. It now waits. | Not yet read |

## With protocol 19

"Read" means that a second reader compared the test with its form at 4833e38c, and did not run it.

### Configuration and `import`

| test | change | second reader |
| --- | --- | --- |
| `migrate/tests/exact` | A weight, `aggregate-address`, a multicast family and a VRF now bar the file (bug 1821). | Stricter |
| `frr_has_no_default_preference_in_an_ebgp_peers_map` | It looks for the bar in the policy itself, as another note now bars those files. | As strict for its subject. Three rows no longer show that the whole file passes. |
| The scenario `migrate` | It expects `import` to fail with the same four notes, and deletes their lines. | As strict, and it passes |
| `compare_skips_the_clients_own_prefixes.py`, `imported_ipv4_network_keeps_the_ipv6_family.py`, `migration.py` | They delete the one `not_imported` line that now bars their file. | As strict |
| `imported_filters_at_random.py` | It deletes the lines of the two notes that it already ignored (bug 1943). | Read: it draws and judges the same filters, and any other bar still counts. |
| `history.py` | It runs `peer enable` where a file used to enable a disabled peer (bug 1820). | The judge is the same, and the workload a little narrower. `api/tests/authors.rs` tests that the peer stays down. |
| `api/tests/authors.rs`, `waiting.rs`, `revisions/tests.rs` | Signatures, and how the file's name is passed | Read: no assertion has changed. |

### Export

| test | change | second reader |
| --- | --- | --- |
| Six tests of `select/tests/homes.rs` | Deleted with the index of siblings, whose positions they asserted. `export/tests/moves.rs` and the cases of bugs 913, 1360 to 1362, 1410, 1511 and 1690 test what peers see. | Accepted, with a loss. Those positions ordered MACs in every kind of step, and `moves.rs` avoided policies and first tables, which let bug 1910 in. |
| Export's search | Its oracle also accepts the states that [deferred withdrawals](withdrawal-order.md) send on purpose, and the search must reach one. It applies the log before each pull while it waits for a filter. | Weaker by design, and accepted: the product names the excused indexes, and another test bounds their age. Applying the log is as strict. |
| Export's search, again | The oracle also accepts the indexes of a view that takes new rules or a new filter while it defers withdrawals. `no_policy_is_applied_to_a_route_that_was_gone_before_it` tests what that excuses. | None |
| Export's search, a third time | It must also reach common pages to and from a target. | None |
| `export/tests/moves.rs` | This new search now has ADD-PATH, proofs, and refreshes and memberships at any time. One prefix of 60, which policies reject, does not count for gaps. | None |
| The Loc-RIB's search, `export/tests/targets.rs`, the tests of `loc_rib` and its copies | Signatures and shared functions | Those of `loc_rib` are accepted. The others have none. |
| `a_marker_waits_a_second_for_stragglers_…` | Renamed `only_bulk_work_waits_…`. Its rows hold for bulk work, and churn must pass at once (bug 1781). | **Weaker** at first, as nothing bounded churn (bug 1901). Accepted now that heavy churn is bulk work, with its own test and case. |
| `bulk_work_does_not_wait_for_the_few_backlogs_…` | This new test asserted bug 1900, and went with its mechanism. | None |
| `session/tests.rs`, `window_tests.rs`, `flood_outruns_export.py` | A signature, and three more forms of the case | Read: the old forms send and assert the same. |
| `FAMILY=vpn routes_keep_moving.py` | This new row was listed as mended, failed once with 100 gaps, and is open under bug 913. | Honest. A fault of export in VPNv4 could hide there, and `moves.rs` covers that. |

### Graceful restart and the IGP

| test | change | second reader |
| --- | --- | --- |
| `bird_source_returns_after_the_wait.py` | Replaced, as its plain BIRD source cannot pass beside the case of bug 1513. The source has LLGR, and is out of reach for the 60 s of its former error wait. `RANGE=1` must pass too. | Sound for the new rule, but **not as strict**: it no longer covers a listed plain BIRD, which has lost its protection. |
| `shut_down_source_keeps_its_routes.py` | It allows 30 s, not 45, so the row with 100 s is gone. | Read: stricter |
| `a_source_is_awaited_while_it_takes_connections_…`, `bug_1114_a_stale_copy_does_not_bring_back_…` | Deleted with their mechanisms. `after_an_outage_in_part_only_a_source_that_is_back_…` and `stale_topology_keeps_a_dead_pe.py` remain. | Read: sound |
| `we_send_a_hard_reset_unless_the_peer_only_seems_dead` | Its silent peer has no LLGR. One with LLGR has a new test. | Read: sound |
| `bug_1252_…`, the model of `select/tests/mixed.rs`, `bug_1250_…` | An unreachable next hop ranks last. The assertion on the deleted `may_change_any_route` is gone. | Read: sound |
| `mixed_features_at_random.py`, `collectors_at_random.py` | Their models rank it last too. | Read: as strict |
| The 20 cases that import `demotion.py`, and `connectors.py` | A withdrawal no longer shows that a living PE counts as dead. So each route has a backup, and moving to it counts as one. `link_that_comes_up_kills_the_root.py` forgets what moved before its starting state. | Sound: seven that rest on two waits all failed with those set to 0, and the others were read. The forms that were open, `ORDER=routers` and `AWAY=1`, show only that sole paths stay. |
| `second_cluster_freezes_half_an_igp.py` | It also counts the routers that are reached. | Read: as strict |
| The cases of bugs 1162 and 1502 | Left unchanged, they showed only that sole paths stay. | **Weaker,** which hid bug 1920. That reader gave both a backup. In 1502 it may win after 25 s, which users have lost. Another has read both, and accepts them. |
| The stories of bugs 1970 and 1972 | They must now pass. The first tries 20 timings, not 100, which the old code may pass too, so two unit tests pin its rule. | None |
| `death_beside_new_routers_sends_the_far_exit.py`, `first_routers_send_the_far_exit.py` | Their change is now refused. The first then keeps the `costs`, and the second forces it. | Read: the same verdicts. No case has a death beside the forced change, which is still open. |
| `end_of_rib_comes_before_the_roas.py` | It sets the old default of `startup_wait`. | Read: as strict |
| `roas_hold_other_changes_back.py` | Its last look at the table may wait 5 s, as both End-of-RIBs can precede its last announcement. | Read: the verdict is unchanged. `end_of_rib_comes_before_the_roas.py` shows that the table is whole at End-of-RIB. |
| `only_an_announcement_counts_however_the_stream_is_cut` | It reads a count in place of a flag. | Read: sound |

### Families

| test | change | second reader |
| --- | --- | --- |
| `bug_912_one_label_needs_no_bottom_of_stack_bit_…`, `bug_1192_a_stack_needs_no_capability` | They asserted the deleted guess. Two new tests of those bugs have their five NLRI. | Sound. Each NLRI is checked under all three settings. |
| `label_without_bottom_bit_makes_a_default.py`, `birds_label_stack_makes_a_lasting_phantom.py` | They get all their routes only with `ambiguous_labels`. By default the first wants two refused and logged. | As strict with the key. `label_stacks_pass_both_hand_overs.py` covers the default. |
| `spare_bits_make_another_route.py` | Split: flowspec must pass, and `FAMILY=evpn` is expected to fail. | Read: as strict |
| A sample in `codec/services.rs` | It kept a spare bit. `hand_over_refuses_a_rule_with_spare_bits.py` now guards bug 1195. | Sound, but that case covered only the way forward, which hid bug 1951. |
| The two tests `bug_910_…` | They strip attribute 23 by policy, as the default no longer does. | Sound. Only they guard bug 910 now, as its case no longer strips anything. |

### The cluster

| test | change | second reader |
| --- | --- | --- |
| `a_former_owner_with_an_old_map_is_silent_after_a_lease` | It must now pass (bug 1710). | Read: stricter |
| `a_follower_is_told_once_of_each_silence_of_a_node_in_service` | It requires one note of missing events after a kill, where it required none (bug 1456). | Sound: the old assertion was the bug. |
| `two_clusters.py`, `pinned_gateways_bar_the_hand_over.py`, `hand_over_to_a_dead_data_path.py`, and the rig under `routed` | They pass `--force` on separate machines, except with `FILTER=router` (bug 992). | Sound: the flag skips no other refusal. `FILTER=router` now passes by a refusal that does not depend on the filter. |
| `images_form_before_their_port_is_up.py` | It has a new form. Neither form has failed since the fix, but both stay open, as the race is still there. | Read: stricter |
| The cluster tests' fake worker, `garbled.rs`, `silent_peers.rs`, the set-up of `challenge.rs` | New fields, and a constant that has moved | Mechanical |
| `bug_1882_a_gateway_that_forwards_…` | It expects 13 requests in 10 s, not 11, for the broadcast of bug 1950. | Read: still exact, with the same 499 ms to find a dead gateway |

### The simulator, the lab and `make test`

| test | change | second reader |
| --- | --- | --- |
| `every_feature_is_tried_with_and_without_every_other` | It leaves out three new features, which only the long seeds draw. | Read: every old pair is still required. Of the new features only five seeds each are, and no pair. |
| `a_seed_replays_exactly` | It also replays a long seed. | Read: stricter |
| The simulator's checks of tables and streams | Rewritten for speed. | Read: each comparison still covers every prefix, peer and byte. |
| Its checks of sessions, repeats and ingress | They excuse the peers that an outage cuts off, or that stall or leak under a small budget. | Read: only the new features and stories set those excuses. |
| The lab's checker | It replays in batches and on more threads. | As strict. A step back, a wrong attribute and a lost session, planted after its early check, each failed the run. |
| `carrier` | A trickle of 30 s in `cold-start`, so P3's 30 s begin later; a phase of slower readers; a time limit. | Read: P1, P2 and P4 are as strict. **The cold start's time is looser,** though it is still P3 as worded, and nothing bounds `prompt_clients_s`. |
| `data-centre`, and other scenarios with hosts | A seed gives another table of the same shape, and some clients sit in another process. | Read: as strict |
| `scripts/checks`, in place of `scripts/test.sh` | [One queue](quick-test.md) runs everything, and most scenarios get fewer cores. | Read: the same 55 scenarios, 78 cases, lints, scripts and time limits |
| `scripts/try-hand-over.sh` | It hands over from 4833e38c. | Read: nothing in `make test` hands over from 0.2.0 any more. |

## With placement, lanes, the declared rate and key chains

These changed after d59bd05d. Each row is its author's account. "None" means that no second reader has compared the test with its earlier form. Neither tester wrote the changes.

### Sending

The first five rows are in `crates/tcp/tests/budget`. They are **looser where no rate is known**. `declared.rs` has them at the true rate, with the old limits except where a row says otherwise.

| test | change | second reader |
| --- | --- | --- |
| `threads_keep_one_queue_short…` | The link must be 90% used, not 95%, also at the true rate, as the bucket charges headers that the model lacks. | The tester of streams: it costs only time. |
| `a_small_write_does_not_wait…` | 20 ms, not 15 | The same |
| `a_shallow_queue_seldom_overflows` | 5% may be lost, not 3%. | The tester of streams: **it could cost more than time,** as heartbeats share that queue and the model has none. In four runs on real processes, with queues of 4 to 8 ms, no node was taken out. `make test` has nothing with far clients, a shallow queue, no rate and heartbeats. |
| `far_clients_fill_most_of_a_link_with_a_shallow_queue` | Now `far_clients_get_a_third…`: 30% of the link, not 60%, and 8% lost, not 3%. | The same for the loss. The lower use spends P3's 30 s: 200 clients, 25 ms away behind 100 Mbit/s, joined in 13.1 and 14.1 s, against 10.6 and 11.3 at 4833e38c. |
| `a_lone_client_seldom_overflows…`, `nor_do_a_few_that_may_each_be_spared…` | Merged into `a_few_clients_seldom_overflow…`, which allows a loss of 8%, not 1 to 4.5%. At the true rate it allows 5% in a queue of 4 ms, and 1% in one of 10. The case of 20 ms with a queue of 4 ms runs only at the true rate. | The same for the loss. **Looser at the true rate too:** in 4 ms, one near client was allowed 2% and a few 3%. |
| `a_blind_client_keeps_no_heartbeat_waiting_in_a_very_narrow_card`, `nor_does_a_blind_client_that_hides_among_twenty`, `no_heartbeat_waits_too_long_behind_a_burst_after_a_trickle` | They must now pass. | The tester of streams: stricter |
| `a_stuck_senders_queue_is_the_nics…` | That queue is now reported apart from the NIC's, which is the fix. | Judged only from this account |
| The scenario `narrow` | It declares `link_mbit = 200`. `make test` also runs it with `--link-mbit 0`, which is the old test. | The tester of streams: stricter |
| The simulator's `overload` | NICs state no speed, the right one, half of it, or 50 times it. | Judged only from this account |
| `filter/tests.rs` | `peers_that_are_placed_by_update_group_…` failed, and now goes through the trusted connections only, as its four flooded ones belong in other queues. `segment` writes a data offset of 5, not 0. | None |

### Deciding and export

| test | change | second reader |
| --- | --- | --- |
| `eight_seconds_of_export_may_be_postponed_until_a_marker_waits_in_vain` | Deleted with `export_rate.rs`. The tests of `flow/export_debt.rs` replace it. | The tester of lanes: the new tests cover only the meter. |
| `what_export_has_no_time_for_is_not_postponed` | Deleted with the overflow. `a_round_that_is_full_is_decided_although_floods_go_on` replaces it. | The tester of lanes: exact for the new rule. **It does not test that a full node withholds credit,** which now keeps P3. |
| `nothing_is_postponed_before_the_log_says_so_and_a_barrier_has_followed` | Now `nothing_is_postponed_before_a_statement_with_the_last_rounds_index_has_been_proposed`, as the rule changed. The searches of `gaps/floods.rs` are unchanged. | The tester of lanes: exact for the new rule |
| `a_step_of_import_counts_the_terms_of_the_policy` | Its prefix conditions stand under `not.not`, as the index of terms rules plain ones out. Its bounds are unchanged. | The tester of lanes: as strict |
| `the_peers_with_most_paths_to_a_crowded_route_are_named_…` | A change among 5,000 paths must be charged 250 bytes of budget, not 2,000. It is now an indexed lookup and a move, which is charged an eighth of a search. | The tester of lanes: **eight times weaker,** in step with the charge that it tests |
| `export/tests/moves.rs` | All its searches let peers follow milestones. `no_policy_is_applied_to_a_route_that_was_gone_before_it` runs as before, and a new twin without short steps allows no gap. | The tester of streams: sound. None of its searches has `Following::Never` any more. |
| `POLICY=1 routes_keep_moving.py` | It must now pass (bug 1910). | The tester of streams: sound |
| `export/tests/search` | Two more arguments. The three older searches draw as before. | The tester of streams: sound |

### Configuration, the cluster and the simulator

| test | change | second reader |
| --- | --- | --- |
| `scripts/tutorial.sh` | In one check of `doctor`, the switch drops only peers' packets of over 1,000 bytes, not all of them. Dropping KEEPALIVEs moved the ingress address in about one run of four, and `doctor` then rightly failed for 20 s of the next check's 30. The script also has three more checks of the web page. | The switch's rule: as strict on what that step checks |
| `only_what_the_ends_agreed_on_resets_a_session` | It asks `Config::changes_terms`, as fingerprints now say only whether a session is signed. Its rows and expectations are the same. | None |
| `api/tests/current.rs`, `api/tests/stories.rs` | The first goes through the audit layer, and has bodies for the new operations. The second takes a number of writers, and with none draws what it did. | None |
| `cluster/tests/faults/checker.rs` | "Reborn with a copy in service" no longer applies to a shadow, which drops its slots on purpose. No older test there makes a shadow. | The tester of streams: sound, but the exception covers every mode that does not speak, not only a shadow. |
| The simulator's check `signatures` | It excuses a segment that is signed with another key of a chain. Without a chain it is as strict. Peers now drop wrongly signed segments. | None |
| The simulator's seeds | **Their schedules have shifted,** as nodes now have a wall clock. A quarter of the long seeds draw `classes`, and some draw `keys`. Every second `Change::Configure` carries a plan that ignores the table in force. `converge` also checks counters, and in seeds ages. | None |
| `config/tests/wording.rs` | One more row, for `link_mbit = 0` | None |
| `rib`'s tests that make a copy by hand | They use `test_names::copy_of`, which writes the paths' time. No assertion changed. | None |
| The tests of `flow/first_load.rs` | `Sizes` has three new fields. No assertion changed. | None |
| `codec/services.rs` | It also asserts that counting by length fields equals the decoder. | None |
| The planted bugs `trust-unsigned`, `password-from-configuration`, `promote-stale-copy`, `share-across-locations`, `share-whatever-was-held` and `copy-without-eras` | The same bugs on moved lines. They apply, but no run is recorded in which they bit again. | The tester of streams: `promote-stale-copy` plants the same bug, and the two of export were not run. The others have none. |
| Many others | Only new names, types, fields and arguments: a node's address, `Lanes` for `Shards`, `hashed_slot` for `slot_of`, keys for `password`. | None |

## With the factored encoder, receipts, TCP-AO and the hook

| test | change | second reader |
| --- | --- | --- |
| The RTR client's tests | Moved to `inputs/src/rtr/tests.rs`, with the same rows and more. | The tester of the hook: as strict |
| `going_back_to_0_2_0_revives_old_facts.py`, `hand_over_from_0_2_0_ignores_the_second_path.py`, `going_back_misses_a_memberships_next_hop.py`, `downgrade_makes_a_disk_cry_forgery.py`, and the tests of a release that names no kinds of facts | Deleted with the code for hand-overs with 0.2.0, which `hand_over_refuses_0_2_0.py` now sees refused. The cases of bugs 991, 1127 and 1201 show the same of today's releases. `own_routes_follow_a_hand_over.py` now meets 4833e38c, in both directions. | The tester of the hook: as strict |
| `the_secrets_outlast_a_release_that_saves_only_the_fields_before_them` | It writes the copies itself, as only 4833e38c does now. Its assertion is the same. | The tester of the hook: as strict |
| The simulator's seeds | **Their schedules have shifted,** as proposals are 9 bytes longer. `converge` also checks the route history, and requires a receipt for each change. The count of long seeds for each feature leaves out those that begin at later seeds, which have tests of their own. | The tester of receipts: sound, but a later feature could go untried unnoticed |
| The simulator's checkers | A drained source's path may lose to any, and a drain may renumber path ids as a change of import may. The checker of gaps leaves a meshed client to that of hidden paths, whose path length includes `local_as`. Segments of a TCP-AO connection that the peer has forgotten are not "signed in vain". | That tester, for drains only: weaker just for drained sources, as it must be |
| `migrate`'s tests of statements that are left out or bar the file | They lost `local-as` and client-to-client reflection, which are now translated and checked in `exact/local_as.rs`. `local-as 7 loops 2` still bars the file. | None |
| `an_unknown_field_is_skipped_unless_it_is_required` | Its unknown feature was "tcp-ao", and is now "quic". | None |
| `testing/guest/tcp_ao.py` (new) | It first allowed no wrong MAC at all, and failed once. It now excuses those on a redialled socket before any route is sent. | The tester of TCP-AO: sound. Three captures show our reset of the earlier call. |
| `costly_passes_stretch_it_only_for_many_update_groups` | Fourteen groups now give 25 ms, not 20, as the rule changed. Two rows are new. | The tester of the encoder, from the author's notes only: sound |
| `export/tests/search` | It must reach three more ways, and two thirds of its nodes spread large steps over four jobs. | The tester of the encoder, from the author's notes only: sound |
| `link_tests.rs` | Two set-ups had assumed that a joiner ends memberships. The assertions are the same. | The tester of joiners: as strict, with `switch_tests.rs` |
| `a_keys_paths_are_counted_as_they_come_and_go` | It requires a stored count only for the path ids in the tree. The first four lie in a hash table. | None |
| The planted bugs `pass-before-it-is-held`, `pass-overtakes-keepalive`, `share-across-locations`, `share-whatever-was-held`, `trust-unsigned` and `no-open-after-takeover` | The same bugs on moved lines. The last has a second hunk, as the delayed OPEN would hide it. | None was run again in the simulator. The two of sharing fail `form_classes.rs`. |
| `history_agrees_with_bird.py` | After a hand-over the history must have just the next change, and no longer the copy's announcement before it (bug 2424). | None |
| `hook_steers_in_a_cloud.py faults` (new) | In one run of 20, the route went to the third node just after the late request, probably by an ingress failover. The case had demanded that it stay. It now demands that the restarted node, and the one that woke, not take it. It takes over 30 s, so `make test` runs the row `upgrade` in its place. | Sound: a repeated late request gave that failover three times of three. **Slightly weaker,** as it misses a move between the other two nodes, which nothing forbids. |
| `scenarios/carrier.toml` | Its time limit is 600 s, not 280, in which it could not end. | **Looser,** and an estimate |
| Many others | Only new arguments, fields and set-up. | None |

## For 0.3.0

| test | change | second reader |
| --- | --- | --- |
| The simulator's restarting peers | A TCP-AO peer that restarts silently, and is passive or stays away for its hold time, no longer expects its routes to be kept (seeds 41000000211 and 41000000363). It sends nothing at all, like a dead peer, whose routes go with the hold timer. | Sound: RFC 4724 keeps no routes past a hold timer's NOTIFICATION, and the seeds draw as before. **A little looser than it need be:** it also excuses peers with the N bit or LLGR, whose routes do stay. |
| `distance_allows_more_fallbacks_but_only_small_ones` | Its large decision has 255 hops, not 200, as [the bound](carrier-burst.md) is now 1 KiB in place of 512 bytes. | As strict: 255 hops are just over the new bound. The bound itself is the product's, and has doubled. |
| Case 272, `reader_and_change_pass_the_budget` | It fills route memory to its 17% in steps of 1,500 routes, not 12,000. The large step ended at 19%, where the change is rightly refused. | No limit or check changes. **Slightly lighter,** by up to 2% of route memory, which the case never asked for. |
| The replay buffer's tests (since restored, with one test added) | Earlier segments are now always replayed (bug 2741). Two tests read the last frames from the buffer's field, and a slot gives 76 frames back, not 12. | As strict on what no peer can displace, and on the bound, which is still exact. Bug 309's test is stricter. |
| The filter's forged ARP answer | It names a wrong MAC in the message, and not only in the frame (bug 1884). | As strict for the new rule. **The old frame is now let in,** by design. So where a switch checks frames' sources but not ARP's, a pin no longer keeps a forger's flood out of the gateway's queue. |
| `no_progress_is_reported_while_the_forwarder_stands_still` | A thread that has run between two reports is not stuck (bug 2681). | Stricter: both assertions stay, and two are new. |
| `a_trickle_that_overtakes_a_thousand_first_tables…` and `the_backlogs_of_a_thousand_peers_under_churn…` | They use VPN routes, as unicast changes now [run ahead](running-ahead.md) and split no range. Two new tests count unicast pins. | As strict: the bounds are those of before. |
| The two tests of a scattered burst in `export/tests/order.rs`, and the export search | They no longer expect bugs 1222 and 1300, and the search has another kind of run. | Stricter. The older kinds draw the same numbers, but now also have lists and short steps. |
| `paused_growers_pass_the_budget` | Its row went from `1692 mended` to `2682 open`. | **Looser:** the script is the same, but its failure no longer fails a run. |
| `routed_steering_needs_a_router…`, `trial_ends_at_once_beside_a_drain` and the rig's count of ingress failovers | They follow the new words on screen. | As strict. No other case looks for an old word in a log or an error. |

## In the check of 0.3

[That check](check-of-0.3.md) changed these. Its author wrote no product code.

| test | change | second reader |
| --- | --- | --- |
| `long_preview_holds_up_urgent_commands`, `slow_preview_passes_the_loss_guard`, `marker_overtakes_barrier`, `ended_path_after_a_read`, `put_off_reset_is_lost` and `history` | Their long policies' conditions stand under `not.not`. [The index of terms](term-index.md) had made that load free, so they could pass without reaching what they test. No count, limit or assertion changes. | Stricter: the same verdicts, at their first cost. Read, not run. None of them would notice if the index learned to look under `not`. |
| `hand_over_behind_hidden_backup` | The same for bug 210's row, which has `COSTLY=1` and 500 such terms in place of 2,500 free ones. Bug 743's row is unchanged: it tests that plain terms are cheap. | Stricter than it had become. Nobody has shown that 500 terms still bring out bug 210, which 2,500 once did. |
| `silent_first_table` | The same, with 600 terms in place of 20,000 free ones. Its table had come to take under the 30 s that bug 45 needs. With thousands it shows [bug 2742](bugs/export/bug-2742-cuts-of-a-costly-step.md), which has a row of its own. | Stricter than it had become, and the larger load is still run. It does not check that its table took 30 s, so a faster machine can pass it idly. |
| `Load` in `lib/speakers.py` | A route's label is made from the version in its tag. It was made from a second look at a counter that all sources' threads share, so a source could itself send the "wrong label" that `upgrade_by_hand busy` once reported. With frequent thread switches 95 of 300,000 changes had that, and now none. No assertion changes. | None |
| `closing_pass_stays_in_a_crowded_shard` | `RATES` sets its clients' rates, for a new row of bug 2860. The default is as before. | None |

Three rows went from `mended` to `open`, with their scripts unchanged, as they fail now and then: `paused_growers_pass_the_budget.py` (bug 2682), and `signed_reset_passes_a_cease.py` and `cease_in_takeover_keeps_routes.py` (bug 2741).

## After 0.3.0

Each second reader was a tester of the fixes, who wrote none of them.

| test | change | second reader |
| --- | --- | --- |
| The sample `03 03 8906` of the codec | It asked for a reserved bit to be passed on (bug 3181). `codec/flowspec.rs` tries every operator in its place. | Stricter on the wire. Its text in hexadecimal is no longer read back there. |
| The test of short merits | Its lengths lie around 127, not 255 (bug 3186). | As strict. |
| `a_new_writer_keeps_the_costs_until_it_has_seen_every_node` | It demanded bug 3161, and two tests replace it. The helper of its neighbours reads each state nine times. | The replacement is sound. The helper is weaker, as it misses a cost that is briefly wrong. |
| Two tests of bug 3161, and the search of kernel costs | They demanded bugs 3402 and 3403, and were cut back. The search has no rise beside a crashed daemon, which is open, and has rises that spare the nearest node. | None |
| The test of bug 3043 | Its line for a VPN without `"stack"` is an expected failure, as that part of the fix was undone. | None |
| The rows that handed over with 4833e38c | That is now refused (bug 3108). They use 1a59e251, and those of 1195 and 1951 an operator's bit in place of a prefix's. The second rows of 2070 and 2320 tested what that release lacked, and are deleted. | As strict, though no hand-over has spare bits after a prefix now. |
| `label_stacks_pass_both_hand_overs.py` | Deleted, as only 4833e38c accepts those stacks. | Weaker: they can still arrive by way of 0.3.0, which passed by hand. |
| `crowd_overruns_a_true_link_rate.py` | Its row has 4,200 clients. The tables of 6,000 need 32.5 s on its links, so the lab's P3 fails although no session ends. 0.3.0 fails with 4,200 too. | The arithmetic holds. It would rather keep 6,000 clients, with a smaller table. |
| `drain_vpns` in `drains_and_own_routes.py` | It expected bug 3141's list, and now expects both prefixes. | As strict. |
| The check at EoRR in `export/tests/bench.rs` | It looks only at that family's stale routes. | The same for one family, and right for two. |
| The helper `reset` in `restart_tests.rs` | Its segment comes a second later, as its sessions come from a takeover (bug 2741). | None |
| `export/tests/search/time.rs` | A new variant of the search, in which time runs out. It allows ten times the pulls, and checks markers under churn only for steady routes. The old variants are unchanged. | None |
| `closed_windows_reopen_across_a_takeover` | The first window, at whose end the peer must stop, is 3 KB and not 16 (bug 3022). The tolerance is the same. | None |
