# The outside check of 0.3

Somebody who wrote none of the code checked it against [the promises](../testing/promises.md). The early pass, at **f786a859**, was made while there was time to mend. [The last pass](#the-last-pass) is at the end.

**In the early pass, apart from the cases of open bugs, no run showed a lost route, a step back, a gap or a divergent stream.** One showed a dead peer's routes that stayed (bug 2741). The pass is not complete: it had eight cores for an hour.

## What ran

| check | ran | result |
| --- | --- | --- |
| The `mended` and `open` cases | 988 of 1,188, among them all 674 of the lighter subjects | Of 979 mended ones, 960 passed at once, and [19 failed](#the-19-failures). Eight open ones showed their bugs, and that of 730 did not, as before. |
| Ten seeded searches, with fresh seeds and four or six routing threads | all | Passed. Hardly any listed row had enough threads for [lanes](lanes.md), so two of these are rows now. |
| The audit | 46 of 55 parts | 45 passed. `all-at-once` failed for memory alone (bug 2682): every table was right within 5.9 s. |
| The referee's `split-fabric` | **scaled down** | Passed. Sessions ended only where the workload allows it, and no cut-off node sent an UPDATE after 0.18 s. |
| Its `maintenance-night` | **scaled down** | **The first run was void,** and I stopped it. Three restarts are due 0.2 s after their kills. Two such hooks met on the busy cores, and that node never started again, [as perhaps once before](cost-of-the-fixes.md). With those three restarts 1.5 s after their kills it passed: no session ended, and nothing was repeated. |

The referee had 16 nodes on four cores, 120 clients, 20 eBGP peers, and a twentieth of the table and of the rates. The machine for full sizes was in use.

**Not run:** 80 mended cases of `memory`, 27 of `containment`, 14 each of `flow` and `export`, 10 of `upgrade`, 13 of three other subjects, and 42 open ones.
Of the audit, `crowd-sessions`, `named-growth`, `named-tombstones`, `full-policy`, `full-drain`, `floods-routed`, `sixteen`, `idle`, `spread`. Nor the 84 `guard` rows, `make scale`, `make guest`, `make image` or the simulator, which others run.

## What it found

| bug | how it showed | 4833e38c | now |
| --- | --- | --- | --- |
| [2741](bugs/sessions/bug-2741-reset-just-after-a-move.md) | A Cease was lost if its slot moved before the reset, so the routes stayed. 2 runs of 7. | The same, once a script aimed at that moment | **mended in part:** its author saw 1 run of 21 fail afterwards |
| [2740](bugs/bfd/bug-2740-all-uplinks-bounce.md) | Live peers' BFD failed when all uplinks bounced. | The same | mended |
| [2682](bugs/memory/bug-2682-uncounted-memory-outgrows-the-slack.md) | A node took 355, 324 and 335 MiB of 320 in the case of bug 1692, and 338 in `all-at-once`. | 302 and 318 in that case. **It has become worse.** | **open** |
| [2742](bugs/export/bug-2742-cuts-of-a-costly-step.md) | Thousands of costly export terms got every node taken out. | The same | **open** |

I have not checked the two fixes.

**Eight cases had lost their load.** They use a long policy to slow a stage, and [the index of terms](term-index.md) had made that free. Only one was seen to fail for it.
That of bug 45 needs a first table of over 30 s, got one of 1 s, and passed. [They have their load back](changed-tests.md#in-the-check-of-03), which is how bug 2742 showed.
Other gains in speed may have blunted other cases likewise. Only this one was searched for.

## The 19 failures

Up to 14 cases shared four cores. The *load* is the mean number of runnable threads for each core. A second run had one other case beside it at most, with the same limits and seeds.

| row | first run (load) | second run (load) | reading |
| --- | --- | --- | --- |
| 309 `signed_reset_passes_a_cease` | routes stayed (5.1) | 1 of 6 failed (3 to 10) | bug 2741 |
| 616 `bfd_promises faults`, routed | Ceases (6.6) | the same (8.1) | bug 2740 |
| 1692 `paused_growers_pass_the_budget` | 355 MiB (3.6) | 324 MiB (4.9) | bug 2682 |
| 1942 `long_preview_holds_up_urgent_commands` | "the preview is too quick" | passed once mended | stale |
| 743 `hand_over_behind_hidden_backup` | late ACKs (4.6) | passed as it was (6.4) | My edit had made costly the terms that this row wants cheap. |
| 23 `shard_overflow`, 444 `many_locations_take_nodes_out` | workers counted as stuck (5.3, 7.1) | passed (1.7, 1.5) | load |
| 36 `two_routers`, `two_routers_ipv4` | UPDATEs 4.7 and 4.8 s late, of 3 (6.6, 10.5) | passed all eight seeds each (4.2, 3.6) | load |
| 31 `FAULT=deaf sick_zone` | a change waited 4.8 s (12.2) | passed (0.5) | load |
| 619 `bfd_promises graceful` | dead peers were not found in 1 s, and the script was starved (12.9) | passed (0.4) | load |
| 729 `CHURN=1 timers_in_a_crowd` | hold timers expired (13.3) | timers 7.7 s late (6.3); a third passed, alone (2.8) | load |
| 99 `many_closing_passes` | timed out (5.7) | passed (2.2) | load |
| 212 `many_peers_make_a_change_stall` | its set-up did not settle, or lost a session (6.6) | passed (10.5) | probably load; not traced |
| 229 `new_session_gets_old_settings` | new routes had not come after 5 s of quiet (6.0) | passed (1.7) | probably load; not traced |
| 344 `slow_clients_are_encoded_alone` | a byte cost 3.5 times as much, of 3 (5.7) | 1.7 times, and 2.4 with 4833e38c (1.7) | load |
| 420 `lost_reviews_starve_markers` | a session ended or a node was taken out (3.7) | passed (3.2) | probably load; **not traced,** as it keeps no log |
| 495 `late_last_copy_ends_sessions` | a Cease after three paused nodes returned (6.5) | passed (2.1) | The log's words are those of [that bug's stated rest](bugs/health/bug-495-last-copy-replaces-its-table.md). It is beyond P1. |
| 610 `restart_promises deferral rolling` | Restart State was set at a first start (5.9) | passed (6.1) | By the code, every generation begins as a restart, and the client came before that had ended. |

## The promises

[The list](../testing/promises.md#new-in-03) has 25 new rows. No check on real processes has these:

- **N4:** what a slow client is sent is at most 6 s old.
- **N8:** a cold start holds output back for at most 25 s. Unit tests have the bound.
- **N16:** an originated route does not expire while a change awaits confirmation.
- **N1 and N6, in part:** where clients and shards lie is checked only by the simulator and unit tests. What peers see of it is checked.

## Wrong guesses

- That most cases take under a core. Those of export, deciding, memory and flow take one to three. Beyond a load of 5, false failures cost as much time as the crowding gained.
- That the memory of bug 2682 was a plain regression. A second run of 4833e38c came within 2 MiB of the limit too.

## The last pass

A second outsider made it at **49e7b8d3**, in 25 minutes on 20 cores. **It is a sample: 184 of 1,220 rows.** The host stole a fifth of the machine's time, and up to 60% of single cores, and I crowded them at first.

**It found one regression,** [bug 2860](bugs/export/bug-2860-short-steps-pack-badly.md), which 4a0177a4 mends. **A peer's routes still stayed after its Cease in two runs** (bug 2741).
Sessions ended in five runs on crowded cores, and not when those ran with less beside them. No run showed a step back or a divergent stream.

| check | ran | result |
| --- | --- | --- |
| The `mended` and `open` cases | 45 of `export`, 34 of `upgrade`, 31 of `families`, 21 of `deciding`, 10 each of `sessions`, `flow` and `bfd`, 8 of `restart`, 7 of `memory`, 6 of `health`, 2 of `ingress`. Seven are seeded searches. | Of 182 mended ones, 158 passed at once, and 24 failed. Two open ones showed their bugs. |
| The audit | 8 parts that the early pass had not run | `crowd-sessions`, `named-growth`, `full-policy` and `full-drain` passed. The other four are below. |
| At **4a0177a4** | The row of bug 2860, two of 340, two of 1300, one each of 1222 and 902, and three of 309 | Eight passed, and two of bug 309 failed. Nothing else was run with that commit. |

**Not run:** the other 1,036 rows. **175 rows ran in neither pass,** most of `memory` and `containment`, and nor did the audit's `spread`. The audit's other 46 parts ran only at f786a859.

### Its failures

Limits and seeds were the same in every run.

| row or part | first run (load) | later runs (load) | reading |
| --- | --- | --- | --- |
| 340 `closing_pass_stays_in_a_crowded_shard` | its set-up was late (12.6) | A client was over 100 s late, then 71 s. With f786a859 19 s, with 4a0177a4 23 s (3 to 4). | **bug 2860** |
| 309 `signed_reset_passes_a_cease` | passed at 49e7b8d3 | With 4a0177a4 one peer's routes stayed in 1 run of 3. With f786a859 both runs failed. | **the rest of bug 2741** |
| 309 `cease_in_takeover_keeps_routes` | passed at 49e7b8d3 | With 4a0177a4 BIRD's route stayed in 1 run of 5 (3.5). With f786a859 in none of 4 (2). | The log has a reset and no Cease, as in bug 2741. **Not traced, and not shown to be old.** |
| `named-tombstones` | a bystander timed out | A node took 280 MiB of 256, and 266 with f786a859. | **It never passed.** The memory looks like bug 2682. |
| 1081 `rejoin_beside_slow_clients` | timed out (12.5) | Its clients were still reading after 30 s (9.2), also with f786a859 (9.4). | **It never passed.** Probably its own 600 clients starve it. |
| `sixteen`, `floods-routed`, 456 `repeats_under_attack` | cut off after 600, 600 and 400 s | `floods-routed` was stopped in its fifth attack. Restarts under floods took 60 s each. | **No verdict.** None had reported a fault. |
| 714 `upgrade_mistakes interrupted`, `upgrade_by_hand differences apart 1 5` | One timed out (12.6). In the other, two hand-overs were called off (7.0). | **not repeated** | probably load |
| 1900 `JOINING=40 TERMS=220 flood_outruns_export` | five hold timers expired, and clients were 150 s late (6.9) | The feed's session ended (4.0). Alone it passed (1.4), as did f786a859. With both, workers counted as stuck. | load; **it has little room** |
| 714 `upgrade_by_hand busy` | a wrong label, and a hand-over called off (12.1) | passed once mended (4.2) | [The case's source could send that label itself](changed-tests.md#in-the-check-of-03). |
| 714 `upgrade_by_hand manual routed` | an early End-of-RIB (8.0) | the same (5.7), then passed (2.6) | The slow runs outlasted the 60 s of `rt_constrain.wait`. |
| 444 `many_locations_take_nodes_out`, 81 `full_wide_card` | could not run (11.3, 10.2) | a node was taken out (3.4, 6.1), then passed (1.6, 3.6) | load |
| 97 `narrow_paced_takeover`, 1524 `rollback_past_a_trial_closes_idle_feeds` | sessions ended (9.3, 21.0) | passed (2.9, 2.2) | probably load; not traced |
| 1457 `takeover_applies_a_new_tcp_mss` | segments grew from 536 to 1,460 bytes (19.3) | passed (2.8) | Probably none had come at the first look. |
| 620 `many_costly_floods` | a change took 40 s, of 30 (2.9) | passed (2.1), as did f786a859 | perhaps stolen time; not traced |
| 616 `bfd_promises faults` routed, 934 `lossy_bystander_switches_bfd_off`, 244 `flappers_use_the_rest_after_a_hold`, `idle` | withdrawals were late (8 to 12) | passed (4 to 6) | load |
| 224 `filter_after_an_end`, 459 `slow_client_repeats`, 1300 `new_routes_wait_for_a_slow_table`, 1069 `large_filters_change_together`, 1560 `four_closings_leave_a_range_open`, 1886 `snooping_switch_hides_ipv6_address`, 714 `upgrade_mistakes abandoned` | could not run, or timed out (6 to 15) | passed (2 to 4) | load |

**Wrong guess:** that three parts of the audit fit beside the cases. Its large parts fill four cores each, so most of the time went to false failures and their second runs.

## The simulator's fresh seeds

**About 1,600 ran, and not 10,000.** They were from 41000000000 on, where every feature can be drawn, at f786a859 and 04adc650. Such a seed takes about ten processor seconds. Both searches were stopped, so the count is from their last failures.
The author of the fixes below also ran and read these, so this part had no independent reader. Twelve failed, as did one of 40 with `--with bfd`:

| seeds, after 41000000000 | what | now |
| --- | --- | --- |
| 48 | A late BFD Final ended a session. | [bug 2591](bugs/bfd/bug-2591-late-final-ends-the-next-session.md), mended |
| 426, 776 | Late answers vouched for lost BFD packets. | [bug 2593](bugs/bfd/bug-2593-late-answers-vouch-for-a-loss.md), mended |
| 42000000019 | A closed TCP-AO connection lingered. | [bug 2592](bugs/sessions/bug-2592-notification-lingers.md), mended |
| 211, 363 | A TCP-AO peer that restarted silently lost its routes at the hold timer. | [A limit](../docs/known-issues.md#limits). The script now expects that. |
| 622; 1388, unread | Ingress was still moving after 30 s, as TCP-AO peers kept falling silent like dead ones. | The script should excuse that. It still fails. |
| 388 | After eleven such failovers, a peer whose flow one node dropped lost its session. | Like [bug 196](bugs/ingress/bug-196-all-nodes-accused-at-once.md); not traced further. It still fails. |
| 914; 1529, unread | All links were down for 19 s, so our hold timer paused. A restart-capable peer then reset the connection and stayed away, and its routes were kept for its Restart Time. The script expects the hold timer's expiry. | Both rules are in the manual. It still fails. |
| 1433; 1695, unread | A receipt awaited a TCP-AO peer that kept restarting before its End-of-RIB. | As the manual says. It still fails. |

The unread seeds had the same message as the one beside them. Of the 2,300 fixed seeds, 2103 failed at 454c960a, [by the first fix of bug 2741](bugs/sessions/bug-2741-reset-just-after-a-move.md).

## The referee at full size

These ran at 454c960a, on 32 vCPUs of which the host took one to three.

| workload | result |
| --- | --- |
| `maintenance-night`, unchanged | Passed. No session ended, and 1,200 clients' tables were equal. |
| `many-talkers`, 5 nodes | Passed. `load/clients` took 38.9 s, against a target of 40. |
| `rejoin-in-a-crowd`, 5 nodes | Passed. The cluster had settled 15.3 s after the restart, and the p99 was 104 ms. |
| `split-fabric` | **The referee reported that a minority spoke.** A first run was stopped, as the machine lacked `nft`. |

That report is of the first cut, which lasts 0.4 s: node 7 sent an UPDATE "2.26 s after the cut", which was two seconds after the heal. The referee ends a cut's capture when the heal's hook starts, but knows of the capture only once the cut's hook has returned.
Here the heal came first, so that capture was never ended, and it is the only cut that the summary does not list. In the nine other cuts no minority node sent any UPDATE.
The blips alone, with that cut lengthened to 0.9 s, then passed at 49e7b8d3. The whole workload was not run again. Nor was the VPN checker run with `-scale 1.7`.

## From outside the checkout

At 49e7b8d3, the Debian package ran three nodes and two BIRDs (`try-package.sh`), and `make image` passed. A program from `cargo install --git`, built with less optimisation, ran the whole tutorial.
`earlier_disks_start.py` passed at f786a859 with the real 2595a5b0 and 4833e38c. `make guest` was not run.
