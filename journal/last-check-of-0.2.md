# The last check of 0.2

**The question.** Does the frozen program, 4937e8a7, keep what the manual promises? The reviewer wrote none of it, and used the existing recorders and judges with fresh seeds.
Each lab had four cores of a 32-core machine whose load average was 20 to 120, so no time here is a measurement.

**The answer.** Of 52 planned runs, 47 passed. None showed a lost session, a lost route or a wrong route. Three failures came from outdated models.
[Two are open](#still-open): memory growth in a shortened `chaos`, and an upgrade that gave up under a flood.

## Each promise

All runs are on 4937e8a7. The referee and its services checker are black-box programs in Go, outside this repository, as are the scripts marked *.

| promise | checked by, with seeds | result |
| --- | --- | --- |
| P1 to P5 | The referee, with 100 clients and 60 eBGP peers: 1.1 million prefixes (92001) and 100,000 (91016, 92016). A death in the join, a cut-off leader in churn, a pause in a flap, deaths right after an ACK, and a peel. Segments were captured. | held |
| P1 to P4: no repeat, gap or step back | `output_is_exact` 92002, 92021, 92028, 92037; `crowd_is_exact` 92005, 92023 (signed), 92030 (zones); `herd_is_exact` 92032; `history` 91006, 92011, 92024, 92038; `hand_overs`* 92040; `lives`* 92019; `streams`* 92020 | held |
| The same in floods; End-of-RIB follows the table; a moving MAC has no gap | `floods_keep_promises` 92004 (noisy), 92022 (zones), 92029 | held |
| P3 through changes of policy | `content`* 91010; `changes`* 91011 | held, with corrected models |
| P1 to P5 under random faults | `chaos` 92010, cut to 3 rounds of 60 | held; **its memory limit failed** |
| P6, P7, P8 | `noisy-neighbour` 92036; `maintenance` 92034; `half-dead` 92035 | held |
| VPN, EVPN and RT-constrain | The services checker at scale 0.1 with `-ordered`, and in every step a death (92003), a pause (92012) or a cut (92013); `services-small` 92015; `memberships_at_random` 92006, 92027, 92039 | held |
| ROAs and IGP costs move paths without a gap | `facts_keep_promises` 92014, 92031 | held |
| Graceful restart: routes outlive the cluster, deferral, long-lived routes, the N bit | `blackout` 92008; `restart_promises` `deferral twice`, `long_lived kill`, `constrained core`, `notified` | held |
| BFD stays up through a failover, and finds dead peers | `bfd_promises` `together`, `graceful`, `faults`, `states` | held |
| A hand-over ends no session and sends no table again, whatever dies | `upgrade-deaths` 92007; `upgrade_by_hand` `busy` 92009, `manual same` 92017, `faults routed` 92026; all five rows of `upgrade_promises` | held |
| A hand-over under a flood | `upgrade_by_hand.py flood apart 92025 3` | **one of three gave up**; no peer was harmed |
| An unconfirmed change is rolled back | `trial_outlasts_a_stuck_leader`, also with the leader killed; `late_rollback`, `all_nodes_roll_back_at_once`, `confirm_needs_a_home` | held |

A rehearsal on 99cf1d10, with seeds 91001 to 91015, passed 14 of 18 runs. Its four failures are in the next table. Two of its runs had no faults, through a mistyped setting.

## Failures of outdated models

Four outside scripts model 0.1.0, and 0.2 differs on purpose. Each failing seed was run again only with a corrected model.

| script and seeds | what its model lacked | with that corrected |
| --- | --- | --- |
| An old copy of `history`, 91006 and 92011 | eBGP peers now get the next hop unchanged (bug 466), and ADD-PATH sends distinct next hops first (478). | Both pass with this repository's `history`. |
| `hand_overs`, 91007 and 92018 | 478. Only the ADD-PATH client's table differed. | Both pass. |
| `content`, 91010 and 92033 | 466, 478, mapped next hops, and that multicast prefixes are ignored. | Both pass. |
| `changes`, 91011 | 478 | Passes. |

**A wrong guess.** The first correction of `changes` chose each further path among the unused next hops only, and 48 routes still differed.
[The rule](bugs/bootstrap/bug-478-copies-crowd-out-backup.md) is to rank all paths, and then move the first of each next hop ahead. With MED the two differ.

## Still open

- **Memory in `chaos`.** The largest node's peak went from 112 MiB after three minutes of faults to 147 after the closing `peel`. That is 1.31 times, and the limit is 1.2.
  The limit is meant to start from the thirtieth minute, so the short run does not decide it. But [earlier full runs](chaos.md) failed by a like step in `peel`, or only just passed. The full hour was not run.
- **An upgrade under a flood.** The first hand-over ended with "the new cluster has not caught up in time" at the case's `--timeout` of 20 s, and the old cluster kept serving, as the manual says.
  The next two succeeded. No session ended, and the table was right. Six nodes shared four cores at a load average of 70, which is the likely cause, but that is unproven.

## The second reading

**The guarantees.** The rewrite since ff4447b3 quotes the five original promises in full. It had lost some smaller promises and limits, which are restored:
the bound on timers through failovers, the share of time for which ACKs may be held, two promises about memory, several about contained bugs,
that faulty links are never a shared fault, the grace for a last copy, and the guard against old images.
Two delays are new and stated: a table that is sent again is batched, and a change waits for its turn in a young first table. Both are within P3's 30 s.

**Changed tests.**

| change | verdict |
| --- | --- |
| cdf7b5c0: the search's reconnected peer sends its memberships. | As strict. The bound is the same. |
| 56579a3d: the simulator fills a deaf peer's buffer with changes. | As strict. The deadline is the same. Shutdown messages still reach 255 bytes. |
| 0f02bf4d: the test that churn is no flood. | Narrower, on purpose. Churn that only replaces routes is now a flood after 32,768 without catching up, and can wait 5 s. Both sides of the new rule are asserted. |
| `long_path_filter_restart` gets 600 s in all. | As strict. No assertion changes. |
| `hand_over_behind_hidden_backup` rests 3 s between rounds, and not 1.5. | The same judge, but **a lighter load**: the backlog no longer piles up. It should not be cited for the old pace. |

The last two were read before they were committed.

## Not tried

16 nodes, 1,200 clients or separate machines; families other than unicast, VPN, EVPN, RT-constrain and BGP-LS; BMP; packet floods and planted bugs (P6);
bad disks after a loss of power, except in the rehearsal; a hand-over between two different programs; the rolling upgrade; the conversion from 0.1.0.
The judges' own controls (`SPOIL`) were not run again, and no [known issue](../README.md#known-issues) was aimed at.

## After the last fixes

Another reviewer checked 8f780944, whose last three changes are f527f505 (hot routes between sites), 937de8cb (bug 742) and 98e6e36a (bugs 800 and 801).
**No run showed a lost session, a lost route or a wrong route.** Each lab had two to four cores at a load average of 67 to 133, so no time is a measurement. Scripts marked * were not kept.

**The cases with zones reach f527f505 only by chance.** A node goes by the shortest round trip that a link has ever had, and they add their delay to a running cluster.
The distance counts only once a node has rejoined behind the delay. So the new case `far_flaps_keep_promises` restarts a node first, as did our copies of two older cases, marked †.

| what | checked by, with seeds | result |
| --- | --- | --- |
| P1 to P4 while routes flap without rest: ADD-PATH, hidden backups, slow and joining clients, a death, a pause, a drain and a hand-over | `far_flaps_keep_promises` 95001, 95015, 95004 (five nodes), 95009 (80 ms). With `SPOIL`, 95003 sees the gaps. | held |
| A withdrawal behind a hidden backup that flaps, at 20 ms | The same. 95002 is the control without the restart. | 0.3 s at most when calm. In bursts up to 4.8 s, against 1.8. |
| The same at 80 ms | 95009 | 1.2 s, and **up to 7.3 s** in bursts. The manual said about 5 s, and now gives both. |
| Crowds and floods at 20 ms | `crowd_is_exact`† 95005; `floods_keep_promises`† 95008 | held |
| Memory: 960 routes with 400 bytes of attributes flap 100,000 times a second in all, through a death* | A budget of 256 MiB | 102 MiB at most, against 101 without the restart |
| 144 stalled and 6 slow clients get three families and End-of-RIB through three deaths, and small changes overtake* | 95006, on 256 MiB | held |
| Lagging clients | `output_is_exact` 95012; `herd_is_exact` 95013; `history` 95014; `drain_closes_slow_readers`; `changes_starve_a_slow_client`; `reviews_freeze_slow_clients`; the cases of bugs 366 and 445 | held |
| No false `Wrong address`* | Adding, replacing, removing, moving and adding again; one node; 2,900 answers of both clusters around hand-overs, 95010 and 95011 | none |
| A true one* | `show cluster`, `doctor`, the metrics and `wait --redundant` | All report it, until the node restarts. |
| Rollback and restore | `upgrade_mistakes old_ports same` 95007; `procedures restore`; a comparison of configuration and history* | held, but for the first failure below |

**Failures.**

- **A restore believes an outdated file.** Two nodes were moved as the manual says, which gives the new file only to them. A restore on the third then replaced the backup's right addresses by the old ones.
  The command said so, the cluster formed and reported both addresses, and `config apply` cured it. The manual now says to check the file first.
- **`doctor` fails on a silent cluster that has machines of its own.** It finds that the speaking cluster answers for the service address, and advises taking the address off it. That check is older than these changes. It was [bug 802](bugs/upgrade/bug-802-doctor-on-a-silent-cluster.md), and has been mended since.
- The first runs of 95010 and 95011 could not connect a signed client, as our script had left its password out of the configuration. They passed with it.

**The reading.** Nothing assumes 16 fallbacks: they are a linked list, also in a hand-over, and the counts of one byte stay below 255 or saturate. A pull still takes at least one step of its backlog, after the small changes.
A rollback keeps `address` and `second_address`, but brings back an old `api`, which a node reads from its own file.

| changed test | verdict |
| --- | --- |
| `offer_size.rs` | The slow readers' sizes are unchanged, and all are still exact. The fast reader doubles eight offers later, which is the fix. Its first eight sizes are no longer asserted, but the new test bounds them. |
| The restore's test in `create.rs` | Stricter: it also reads the saved addresses. The warning for a node's own state is gone on purpose. |
| `drain_closes_slow_readers`, `run`, `long_path_filter_restart` | As strict. The first is again as it was, the second only names logs, and the third changes no assertion. |
| `list.txt`: bugs 366 and 445 | Stricter, as both must now pass. |
| `list.txt`: `chain_of_cuts_stalls_all` is open, under bug 741 | **Weaker.** It can no longer fail a run, so it does not guard bug 280's fix either. The known issues list this regression. |

**Not tried.** More than five nodes; a count of a route's fallbacks, which no metric gives; cuts between distant zones, as `heal` also ends the delay; a wrong `second_address`; a restore with an unconfirmed change and other addresses.

## After the pings, the VPLS blocks and the faster searches

A second reader who wrote none of them checked the changes from 36f4078c to 7e6f84ba, before the protocol's number was raised. **No run showed a lost session, a lost route or a wrong answer that they caused.**
Up to seven labs shared six cores at a load average of 50 to 130, so no time is a measurement. Scripts marked * were not kept.

| promise | checked by, with seeds | result |
| --- | --- | --- |
| P1 to P4 through one-way cuts, pauses, and a cut followed by the death of either end | 88003* (three nodes), 88008* (five); `chain_of_cuts_stalls_all`; `far_zones_keep_one_order` 88011; `history` 88013 | held; no cut alone suspended a node in the first two |
| With `vpls_block_in_key`, exactly the right blocks and no gap: ADD-PATH, RT-constrain, two PEs, blocks that return, lag and faults | `memberships_at_random`* with blocks, 88002 and 88009. Without the key, 88007 fails. | held over 9,710 replacements |
| The same while stalled through 12 changes of policy, three deaths and a hand-over; a Cease beyond the budget* | 4,000 blocks; 9,000 on 256 MiB | held; 7 of 12 got the Cease, and 5 ended right |
| Twelve searches, `show peer` and `config diff` agree with a model, as do random prefix terms on import and export* | 88001 (256 MiB), 88006 (16 GiB): 41,000 paths, crowded shards, hundreds of paths to some prefixes, each node's death | 64 answers of 64, and the client's table |
| No early End-of-RIB | `opening_changes_keep_markers_away`* with a record of routes, 88004 and 88010 (a death); `output_is_exact` 88012 | held; each client lacked just one whole quarter |
| P1 to P4 between sites | `far_flaps_keep_promises` 88005, 88015; `ZONES=3 floods_keep_promises` 88016 | held; withdrawals took up to 4.0 s |
| Equal or merely full NICs take no node out | `NODE=all narrow_card`; `full_wide_card`; `narrow_paced_takeover`; 88014*, which narrows all NICs under refreshes | held |

**Failures.**

- **Bug 880: both programs said 0.2.0 and protocol 13, but could not share a cluster.** 33722ecc added a field to the heartbeat. A restarted node with the new program links, logs `ignoring a message that makes no sense`, and the cluster never settles.
  `wait --redundant` does not return, the other nodes do not stop on SIGTERM, and no session had ended after 95 s. A hand-over from the older program to the newer held. The protocol is now 14, so the two refuse to link, and say why.
- **Bug 812 is older than the pings.** With the chain's cuts 0.10 to 0.17 s apart*, two of 12 sessions timed out in 8 runs of 30, and in 5 of 30 with 36f4078c beside them. The three logs that we read show the same removals. So few runs cannot tell the rates apart.
- Two first runs with stalled VPLS clients were our mistakes: one changed policy on the silent cluster, and in the other the source was closed for overfilling the budget.

| changed test | verdict |
| --- | --- |
| Bug 135's story | It drops no rate, and any other failure still fails it. But it expects one removal in any run, so it does not guard the four rates that now pass. |
| Bug 524's test | Stricter, but of another promise: a Cease with the key. Without the key it now asserts the zero block that it used to call the bug. |
| `interop-services` | Stricter: the block now changes. Its relay has the key, so it no longer tries the default. |
| The detector's tables | As strict. Older rows assume that the pings are over, and two rows are new. |
| Bug 373's case | Stricter: unchanged, and it must now pass. It looks only for the marker, so an early one is left to the test in `rules.rs`. |
| Bug 210's row, with 2,500 terms | The same judge and a heavier policy. We did not see it fail without that bug's fix. |
| 6c194105 | It matches `Threads::for_cores`. Figures with five cores a node are not comparable across it. |

**Not tried.** The simulator and unit tests; more than five nodes; shared loss (79a48676 was only read); a real fast NIC; a full table; GoBGP itself; setting `vpls_block_in_key` on a live session;
prefix terms on VPN, EVPN or flowspec routes; searches between sites. The judge of 88002 and 88009 looks for gaps only at clients without ADD-PATH.

## The final program

These ran on 7e6f84ba, or on its code before the protocol's number was raised.

- **Bug 881.** The simulator's seed 97001135 fails. Two seconds after a full partition heals, ingress fails over on two of three nodes, as peers were not heard. Removing the third is then refused for longer than the 30 s that the simulator allows.
  No session or route is lost. The likely cause is the minute of distrust from [bug 434](bugs/maintenance/bug-434-drain-to-racks-on-trial.md). The seed has since stopped showing it, without a fix, so the bug has no expected failure.
- **The other 9,999 seeds** from 97000000 passed, and so did `history` 97001 to 97012.
- **The audit passed 54 of 55 parts,** beside the simulator at a load average of up to 70. Its last parts ran side by side in labs of their own.
  `all-at-once` failed in the attack of [bug 542](bugs/sessions/bug-542-late-after-crowded-routes.md), and was not run again. No session or route was lost.
- **The cases** of cluster identity, of the false answers, of bugs 461 to 481, and of bugs 210, 524 and 740 to 743: 72 passed and none failed. Five more are of the open bugs 286, 309 and 439.

**Not run on it:** the other cases but for those of `make test`, the referee, the services checker, and separate machines.
