# The defects of 6876ea5, and the test that guards each

A review of commit 6876ea5 set out to break it, and found the defects below. The tests named here fail
when the fix is taken out. Where a defect was only suspected, the last column gives the argument.

| | what went wrong | guarded by |
| --- | --- | --- |
| A7 | A malformed Prefix-SID, PMSI or tunnel attribute was passed on, and reset clients. Nothing could drop or show it. | `rfc_8669_and_9252_prefix_sid` and its neighbours in `bgp/tests/codec/rfc7606.rs`; `a_group_discards_withdraws_and_caps_attributes...` in `config/tests/policy.rs` |
| C3 | The first AS of an eBGP path was not checked. | `an_ebgp_path_must_begin_with_the_peers_as` |
| F | `stratus explain` panicked on a route with 6,000 communities. | `the_longest_route_is_explained_with_all_its_attributes` |
| C4, C8 | Every move, and every end of an outage, restarted the hold timer, so a dead peer outlived repeated faults. | `node/src/sessions/session/move_tests.rs`: `a_dead_peer_goes_within_three_hold_times_under_any_repeated_fault`, and those beside it |
| C7 | A takeover forgot the path MTU. | `node/src/sessions/session/move_tests.rs`: `every_successor_knows_the_paths_mtu` |
| E1 | A removed node's certificate still linked, and was sent the configuration. | `a_node_that_is_no_member_loses_its_links_and_gets_no_new_ones`; `cluster/tests/faults/admission.rs` |
| E3 | Any local user could change the configuration, and `init` wrote it for all to read. | `a_local_change_must_come_through_the_socket_and_may_be_long`; `the_first_configuration_is_valid...`; `a_password_can_live_in_a_file_that_others_cannot_read` |
| E4 | Idle connections to the API cut off a running dump. | `idle_connections_do_not_cut_off_a_running_request` |
| F | `config apply` failed above 16 MiB with a raw 413. | `a_local_change_must_come_through_the_socket_and_may_be_long` |
| A4 | A panic that one route triggered in the parser, in import or in export killed four to seven nodes of seven. | the scenario `planted`; `guard/tests/guard.rs`; `bugs.rs` in the tests of `rib/src/select` and `rib/src/export` |
| doubt | Workers were reported stuck for seconds on starved cores. | They wait for a processor, while the control thread goes first: [containing-bugs](containing-bugs.md#the-worker-that-was-stuck-for-no-reason) |
| doubt | A release that could not read the configuration in the log would have crashed in a loop. | `a_worker_that_cannot_read_the_configuration_vouches_for_nothing_until_that_is_mended` |
| C1 | A prefix could be withdrawn for a moment after eight paths in a row that its shard had not seen. | `paths_that_come_and_go_in_every_barrier_leave_no_gap...` and `peers_that_never_have_a_path_hold_no_withdrawal_up` in `rib/src/select/tests/barriers.rs`; `a_session_ends_only_after_its_acknowledged_input_has_been_fed` |
| C9 | Acknowledged input was lost when a peer returned from a graceful restart and reset, or called again, at once. | `node/src/sessions/slot/restart_tests.rs`; the probes `gap: a restarted peer...` |
| A1-A3 | Chunks were cut by entries, and reached tens of MB. So did one step's work for many groups. | `rib`: `export::tests::bounds`, and a bound on every pull of the export model |
| doubt | A chunk over 4 GiB would overflow its offsets. | No chunk reaches 1 MiB now: `the_paths_of_one_prefix_are_spread_over_chunks_and_leave_no_gap`, `a_crowded_shard_is_cut_between_any_two_prefixes_and_alike_on_every_node` |
| C2 | A route that already had the next hop which export policy sets left with the service address. | `rib`: `a_next_hop_that_the_policy_sets_wins_even_if_the_route_had_it` |
| C10 | The withdrawal of a path that fits no message went before the announcement of the other path. | `rib`: `a_path_that_is_too_long_is_withdrawn_only_after_the_other_has_come` |
| D1 | With one of three nodes dead the cluster said `settled`, and let a second be drained and stopped. The survivors then waited for the dead one for ever. | `cluster/tests/faults/maintenance.rs`; scenario `maintenance`; `a_degraded_cluster_keeps_the_nodes_that_it_needs` and `the_survivors_go_on_and_are_then_stopped` in `scripts/tutorial.sh` |
| D2 | `systemctl restart` on each node in turn ended every session. | `nodes_that_are_all_told_to_stop_at_once_restart_in_turn`; scenario `maintenance`; `scripts/try-systemd.sh` |
| D5 | With most disks full, a change was reported as failed, was in force, and could not be undone. | `a_change_that_could_not_be_saved_says_so_and_can_be_undone`, `a_change_that_was_refused_for_the_disks_does_not_happen_when_they_are_freed`; `a_change_is_refused_or_can_be_rolled_back` in `scripts/tutorial.sh` |
| D6 | A change of the nodes was accepted with `--confirm-within`, and its rollback refused. | `a_change_is_refused_or_can_be_rolled_back` in `scripts/tutorial.sh` |
| A5 | The history was counted in entries, so one route with 65 KB of attributes could keep 2 GiB alive on every node, also after its peer had left. | `rib/src/loc_rib/tests.rs`: `large_changes_stay_within_the_budget_of_the_history_and_are_given_back`, and those beside it |
| B1 | A shard that one peer had filled with tombstones kept other peers' prefixes out. | `a_shard_that_one_peer_has_crowded_takes_the_prefix_of_another`; `noisy-neighbour`, part `full-shard` |
| B2 | One peer's tombstones got an innocent client closed. | `node/src/memory/tests.rs`: `a_peer_keeps_its_session_however_long_its_withdrawn_prefixes_must_be_remembered`, `a_full_feed_may_flap_for_ever`; `noisy-neighbour`, part `tombstones` |
| D3 | A peer over `max_prefixes` could return at once, and nobody was warned beforehand. | `node/src/memory/tests.rs`: `a_peer_over_its_limit_is_held_down_for_its_time_wherever_its_slot_goes`, and those beside it |
| A6 | A flood from strangers overflowed the one packet queue, and under `routed` was carried between nodes. | `stratus/src/filter/tests.rs`; `node/src/steering/door/tests.rs`: `a_door_carries_nothing_from_strangers_…`, `a_flooded_connection_is_not_trusted_…` |
| B5 | Forged SYNs pushed a peer's own handshake out. | `node/src/steering/door/tests.rs`: `a_flood_of_syns_in_a_peers_name_does_not_lock_it_out` |
| E2 | ARP for another VLAN replaced the gateway's MAC, with no warning. | `stratus/src/filter/tests.rs`: `each_kind_of_frame_has_its_queue_…`; `wire/src/neighbours.rs`: `a_claim_to_a_gateways_address_…` |
| F | Evenly spaced peers bunched up on a few nodes. | `cluster/src/safety/state/layout.rs`: `sixty_peers_use_the_nodes_evenly_…` |
| doubt | A range had no limit on sessions, and a hold time no floor. | `node/src/steering/door/tests.rs`: `a_range_has_no_more_sessions_than_its_limit`, `a_hold_time_below_the_floor_…` |
| D3, D4 | `config diff` said that no session is reset, when a lower `max_prefixes`, a new `ttl_security` or a lost gateway would end some. | `a_tighter_limit_ends_at_once_just_the_sessions_that_diff_lists`; `a_change_of_the_way_to_a_peer_is_named` |
| doubt | A slot's sessions were searched for each packet and record, and compared pairwise in each step. | `node/src/sessions/slot/sessions.rs`: `only_a_peers_own_sessions_are_looked_at_…` |
| B4, in part | Loss on some clients' own paths shut the node's common window. [Far clients still slow a clean one](one-window.md#clients-on-lossy-paths). | `tcp/tests/budget`: `clients_on_lossy_paths_do_not_hold_the_window_shut_…` |
| C11 | One change renamed a community in import and export. Export switched at once, so routes were lost and leaked. | `rib`: `export::tests::rules`; the simulator's `mixed rules`, with the tooth `export-ahead-of-import` |
| C6 | A client that was slower than the churn never got End-of-RIB or End-of-RR. | `rib`: `a_peer_that_is_slower_than_the_churn_gets_its_end_markers_and_every_route_before_them`, and the export model |
| C6 | One run of the outside check had steps back that were not explained. | [An argument](outside-check.md#the-run-that-stepped-back), and `a_peer_that_returns_is_given_no_pass_from_before_its_last_session` |
| G | Old bugs that were put back passed the seeds that had found them, and so did three new ones. | Each patch in `sim/teeth/old-bugs` names its test; `sim/teeth/put-back.sh` sees them fail. |
| G | The simulator chose features by ranges of seeds, so most pairs never met. | `every_feature_is_tried_with_and_without_every_other` |
| new | A change that was held back for an ended session was decided on after a path of its peer's next session (I7). The simulator found it as soon as it mixed its features. | `a_change_of_an_ended_session_is_not_decided_after_the_peers_next_session` |
| C10 | A peer from which the backup path was hidden saw a gap in a hand-over, as only a last path waited for the barrier. | `rib/src/export/tests/deferred.rs`; `nobody_loses_a_last_path_before_the_barrier_has_passed_whatever_happens`; the simulator's `hidden`; the probes `gap: none behind a hidden stand-in` |
| A1-A3 | A link with 128 MB waiting was closed and then given it all again, and KEEPALIVEs waited behind other sessions' data. | `sim/src/script/stories/full_links.rs`; `node/src/sessions/slot/link_tests.rs`; `a_node_that_reads_nothing_keeps_its_connections`; the part `narrow-links` of the scenario `full-links` |
| doubt | A message over 1 GiB would have been refused for ever. | Whatever peers can make long goes in parts: `a_heavy_shard_goes_to_its_new_owner_and_to_a_joiner_in_pieces`, and a bound on every message of the simulator |
| B7 | A joiner's routes were sent only over a link that was nearly idle. | `a_far_node_gets_its_copies_during_a_flood` in `sim/src/script/stories/full_links.rs`; the part `far-standby` of `noisy-neighbour` |
| D7 | A long configuration was one entry, and the log was compacted past the nodes that were still receiving it. | `cluster/tests/faults/narrow.rs`; the part `long-configuration` of the scenario `full-links` |
| B6 | Three neighbouring nodes that held no session stopped all withdrawals, and their shards, for 10 s. | `sim/src/script/stories/out_of_reach.rs`; `idle-nodes-lost` in `noisy-neighbour`; the probes `reach` |
| new | A shard that moved away in the middle of a review stopped its former owner's withdraw barrier for good, and with it every withdrawal that had been put off. | `a_shard_that_leaves_in_the_middle_of_its_review_does_not_hold_up_the_others_barrier` |
| new | A machine that swapped looked like an endless loop, and one false alarm quarantined whichever route was in hand. | `a_stage_whose_memory_comes_in_from_a_disk_is_left_alone`; `a_route_that_was_in_hand_when_the_machine_stalled_is_not_blamed`; `no_route_is_blamed_if_the_machine_stalled` |
| D2 | Under `routed`, a node counted as present for its first 3 s although its router still refused it. Restarts in turn could then take away the last route. | `a_node_that_has_just_started_does_not_count_until_its_router_has_accepted_it` |
| D2 | A node that had found no cluster for 10 s told systemd that it was ready. | `the_survivors_go_on_and_are_then_stopped` in `scripts/tutorial.sh` |
| D3 | `config diff` left out a session whose slot was on the move, and a memory budget that fell by being unset. A rollback could not be looked at beforehand. | `a_session_counts_once_and_only_from_an_owner_that_knows_its_whole_slot`; `a_memory_budget_that_may_fall_is_named`; `only_the_named_peer_is_reset` in `scripts/tutorial.sh` |
| F | The page showed one flapping peer as "3 or more peers". | `the_page_names_a_peer_that_flaps` in `scripts/tutorial.sh` |
| F | With OpenBGPD installed, the rig started its `bgpd` for FRR's. | `frr_is_not_looked_for_on_the_path_where_openbgpd_has_a_daemon_of_that_name` |
| A6 | A blind flood on a session's own ports ended that session, as its packets were policed with the flood. | `a_peers_own_segments_pass_a_door_in_a_blind_flood_in_its_name`; the probe `caveat: a stranger floods` |
| new | Many addresses of one range could get an innocent client or source closed, or take a node past its budget. | `a_range_whose_addresses_leave_tombstones_in_turn_takes_no_more_on_any_node`; `many_small_peers_of_one_range_or_group_pay_...`; `a_range_has_no_more_sessions_than_the_memory_budget_carries_...`; the probes `crowd-*` |
| A6 | Each session was allowed 4,000 useless segments a second. Under `routed`, 256 that stayed below that ended the sessions of others. | `traffic_pays_for_useless_segments_and_idleness_for_hardly_any` |
| E4 | A local user whose requests took every place on loopback could still cut off a dump. | `greedy_readers_cut_no_operator_off` in `scripts/tutorial.sh` |
| new | Sources that only churned were closed for growth, while another peer grew. | `best_paths_that_change_hands_while_another_peer_grows_are_nobodys_growth`; the probes `attacks` |
| new | A burst of decisions for fifteen followers queued for longer than a leader may be silent. | `a_burst_for_fifteen_followers_on_a_narrow_link_makes_no_heartbeat_late` |
| A7 | An eBGP peer could reset FRR clients with a next hop in 0.0.0.0/8 or 240.0.0.0/4, or an ONLY_TO_CUSTOMER of AS 0. | `a_next_hop_that_no_host_may_have_withdraws`, `rfc9234_only_to_customer` |
| D3 | `diff` did not foresee that an import policy makes routes outgrow their memory, nor `drain` that the other nodes have no room. | the tests of `control/src/forecast.rs`; the probes `full-policy` and `full-drain` |
| B5 | A blind flood could guess a cookie, and so replace a session that had graceful restart. | `a_cookie_opens_no_connection_while_its_peer_has_a_session`; the probe `caveat: a stranger guesses` |
| D1 | If one node was silent, `cluster stop` sent no Cease to the peers of the node that was asked. | `the_survivors_go_on_and_are_then_stopped` in `scripts/tutorial.sh` |
| D7 | A node that took over 3 s to parse a long configuration was not waited for. It then parsed it again on a routing thread, and was taken out as stuck. | `another_node_may_take_longer_over_a_question_than_a_thread_may` |
| D1 | The peers of a node that had died just before `cluster stop` got no Cease. | the probe `resort` |
| new | A hundred peers with a thousand paths each to one prefix made steps so long that others' hold timers expired. | `the_peers_with_most_paths_to_a_crowded_route_are_named_...`; the probes `all-at-once` |
| new | Slow readers kept all the room for plans, and another update group got no big pass for a minute or more. | `slow_readers_of_one_group_do_not_keep_the_room_for_plans_from_another` |
