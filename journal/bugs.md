# The bugs

Bugs 1 to 68 were found at e0e26f4, worst first. 69 to 81 were named by [the shelved work](shelved-work.md), and the rest up to 881 were found while mending these.
Bugs 900 to 1130 were found at 2595a5b0, those up to 1710 by testers of their fixes, those up to 2860 at 4833e38c or since, and those from 3000 on at 1a59e251 or by testers of its fixes.
Each file says how the bug showed, its cause, its fix, its test and its cost, and what a second reader tried against the fix. Some fixes were only read.
[The cases](../testing/cases) reproduce them on real processes, and [the known issues](../docs/known-issues.md) describe the open ones.

| bug | | |
| --- | --- | --- |
| 1 | [a confirmed configuration was lost](bugs/changes/bug-01-lost-configuration.md) | mended |
| 2 | [`apply` reported success for a file that would not last](bugs/changes/bug-02-second-apply.md) | mended |
| 3 | [a refused `cluster recover` founded a cluster](bugs/bootstrap/bug-03-refused-recover.md) | mended |
| 4 | [a copy of the Loc-RIB forgot what awaited the barrier](bugs/deciding/bug-04-copy-without-the-barriers-mark.md) | mended |
| 5 | [the routes of a peer that was shut out leaked](bugs/deciding/bug-05-leak-of-an-ended-peer.md) | mended |
| 6 | [one group's export policy leaked routes to others](bugs/export/bug-06-export-leak-by-med.md) | mended |
| 7 | [a restarted node sent new clients nothing](bugs/health/bug-07-copy-ahead-of-the-log.md) | mended |
| 8 | [a quarantine that ended before its sweep left stale routes](bugs/upgrade/bug-08-release-before-the-sweep.md) | mended |
| 9 | [a peer's second connection stopped every withdrawal](bugs/sessions/bug-09-second-connection.md) | mended |
| 10 | [connections that came and went kept a takeover from ending](bugs/sessions/bug-10-endless-replay.md) | mended |
| 11 | [three returning feeds took two minutes](bugs/flow/bug-11-pacing-collapses.md) | mended |
| 12 | [under attack, honest clients were over 30 s behind](bugs/flow/bug-12-behind-under-attack.md) | mended |
| 13 | [a new service address was not applied to old routes](bugs/changes/bug-13-service-address-and-import.md) | mended |
| 14 | [roles marked and withheld VPN routes](bugs/families/bug-14-roles-on-vpn-routes.md) | mended |
| 15 | [filters never saw the attributes that we drop](bugs/families/bug-15-attributes-that-filters-never-saw.md) | mended |
| 16 | [a node without the log answered with withdrawn routes](bugs/answers/bug-16-stale-node-answers.md) | mended |
| 17 | [a draft in the file was in force after a loss of power](bugs/changes/bug-17-file-edit.md) | mended |
| 18 | [`peer clear` reported a change that never committed](bugs/changes/bug-18-clear-is-lost.md) | mended |
| 19 | [two generations held leases](bugs/health/bug-19-two-generations-hold-leases.md) | mended |
| 20 | [a standby sent a frame from before its owner was taken out](bugs/ingress/bug-20-stale-detour.md) | mended |
| 21 | [one node's restart ended the sessions of peers that were being paced](bugs/flow/bug-21-paced-takeover.md) | mended |
| 22 | [a stalled client had an honest feed closed](bugs/memory/bug-22-stalled-client-closes-source.md) | mended |
| 23 | [one range reset every session](bugs/memory/bug-23-shard-overflow.md) | mended |
| 24 | [a stranger's ICMP silenced the heartbeats](bugs/ingress/bug-24-icmp-silences-heartbeats.md) | mended |
| 25 | [a feed paid for another peer's losing paths](bugs/memory/bug-25-second-path-bill.md) | mended |
| 26 | [one VPN route reset BIRD clients](bugs/families/bug-26-label-without-bottom-of-stack.md) | mended |
| 27 | [forged ARP in each rack ended every session, although the routers were pinned](bugs/ingress/bug-27-forged-arp-in-a-rack.md) | mended |
| 28 | [a range that crowded a shard had silent feeds closed](bugs/memory/bug-28-crowded-shard.md) | mended |
| 29 | [the heal of an outage reset the sessions](bugs/health/bug-29-heal-starts-afresh.md) | mended |
| 30 | [the nodes of a sick zone passed the lead to each other](bugs/health/bug-30-zone-keeps-the-lead.md) | mended |
| 31 | [a sick zone left too slowly, and took healthy nodes with it](bugs/health/bug-31-sick-zone.md) | mended |
| 32 | [a leader that could grant no lease went on leading](bugs/health/bug-32-leader-without-leases.md) | mended |
| 33 | [a door that dropped the peers' packets ended their sessions](bugs/ingress/bug-33-door-deaf-to-peers.md) | mended |
| 34 | [a door that the router had never reached stayed where it was](bugs/ingress/bug-34-door-unreached-from-the-start.md) | mended |
| 35 | [a stopped forwarder ended sessions while the node said that it was live](bugs/ingress/bug-35-stuck-threads.md) | mended |
| 36 | [with two routers in a rack, one sick link was seen by only some nodes](bugs/ingress/bug-36-two-routers.md) | mended |
| 37 | [a founder that lost its large packets kept the cluster from forming](bugs/bootstrap/bug-37-sick-founder.md) | mended |
| 38 | [a node with an old disk never joined](bugs/bootstrap/bug-38-old-disk.md) | mended |
| 39 | [timers shorter than a round trip let no leader be elected](bugs/changes/bug-39-timers-shorter-than-the-way.md) | mended |
| 40 | [a node stayed in an old generation](bugs/bootstrap/bug-40-old-generation.md) | mended |
| 41 | [a node without the log ignored SIGTERM](bugs/maintenance/bug-41-stale-node-never-stops.md) | mended |
| 42 | [`settled` was said while a lane had not connected](bugs/health/bug-42-settled-before-connected.md) | mended |
| 43 | [after a pause a healthy node had no BFD, and its route flapped again](bugs/bfd/bug-43-bfd-after-a-pause.md) | mended |
| 44 | [on cards of 30 Mbit/s, one peer's flood had a healthy node taken out](bugs/flow/bug-44-flood-on-narrow-cards.md) | mended |
| 45 | [a client was closed for another peer's withdrawals](bugs/export/bug-45-silent-first-table.md) | mended |
| 46 | [attackers in a range harmed its honest clients](bugs/memory/bug-46-same-range.md) | **open in part** |
| 47 | [a long import policy had nodes taken out](bugs/containment/bug-47-long-import-policy.md) | **open in part** |
| 48 | [`diff` missed what more paths take](bugs/previews/bug-48-more-paths-diff.md) | mended |
| 49 | [`diff` missed sessions that `ttl_security` would end](bugs/sessions/bug-49-ttl-of-first-data.md) | mended |
| 50 | [a bug in one group's export quarantined the honest feeds](bugs/containment/bug-50-group-bug-blames-feeds.md) | mended |
| 51 | [one false alarm in parsing quarantined a peer](bugs/containment/bug-51-false-alarm-in-parsing.md) | mended |
| 52 | [the watchdog took paging for a loop](bugs/containment/bug-52-paging-taken-for-a-loop.md) | mended |
| 53 | [a few flapping peers in a crowded slot stalled the feed](bugs/memory/bug-53-crowded-slot.md) | mended |
| 54 | [after a move, each session could park 8 MB](bugs/memory/bug-54-window-after-a-move.md) | mended |
| 55 | [`show route` took gigabytes](bugs/memory/bug-55-listing-memory.md) | mended |
| 56 | [unread answers of the API filled a node](bugs/memory/bug-56-stalled-readers.md) | mended |
| 57 | [a long configuration passed the budget on all nodes at once](bugs/memory/bug-57-config-memory.md) | mended |
| 58 | [the log piled up behind a stuck worker](bugs/memory/bug-58-log-piles-up.md) | mended |
| 59 | [under the packaged unit the budget was always 6,144 MiB](bugs/memory/bug-59-unit-budget.md) | mended |
| 60 | [one forged ARP request ended an on-link peer's session](bugs/ingress/bug-60-one-forged-arp.md) | mended |
| 61 | [a flood of one recorded probe moved doors and sessions](bugs/ingress/bug-61-replayed-probes.md) | mended |
| 62 | [one forged BFD packet ended an uplink](bugs/ingress/bug-62-forged-bfd.md) | mended |
| 63 | [two changes at once had a healthy node taken out](bugs/changes/bug-63-two-long-changes.md) | mended |
| 64 | [a paced peer that died kept its routes for six hold times](bugs/igp/bug-64-paced-dead-peer.md) | mended |
| 65 | [during a sweep, hidden routes were kept for seconds](bugs/deciding/bug-65-hidden-withdrawal-in-a-sweep.md) | mended |
| 66 | [restarts set back the clock of `--confirm-within`](bugs/changes/bug-66-late-rollback.md) | mended |
| 67 | [`cluster stop` without a majority told no peer](bugs/maintenance/bug-67-stop-without-cease.md) | mended |
| 68 | [a drain was forgotten when all nodes restarted](bugs/maintenance/bug-68-drain-forgotten.md) | mended |
| 69 | [what a door handed on had no bound in its card](bugs/ingress/bug-69-doors-without-a-bound.md) | mended |
| 70 | [a flood from its own range kept a new peer waiting](bugs/memory/bug-70-flood-from-own-range.md) | mended |
| 71 | [a standby kept its owners' export caches, outside any budget](bugs/export/bug-71-standbys-chunks.md) | mended |
| 72 | [a peer that SACKed all but one byte was sent all that we had](bugs/sessions/bug-72-endless-sacks.md) | mended |
| 73 | [retransmissions kept the pace of ACKs that had long been quick again](bugs/flow/bug-73-slow-retransmissions.md) | mended |
| 74 | [one client's narrow link cut the whole node's window](bugs/flow/bug-74-one-narrow-client.md) | mended |
| 75 | [when a card became narrow, the next burst took a healthy node out](bugs/flow/bug-75-card-becomes-narrow.md) | mended |
| 76 | [among three nodes, 5% of loss was found late](bugs/health/bug-76-loss-among-three.md) | mended |
| 77 | [a healthy node was taken out for the leader's fault](bugs/health/bug-77-verdict-on-one-link.md) | mended |
| 78 | [peers numbered 251 apart all shared one node](bugs/ingress/bug-78-peers-251-apart.md) | mended |
| 79 | [distant zones looked slow while they were first measured](bugs/health/bug-79-far-zones-called-slow.md) | mended |
| 80 | [pacing's collapse, and credit that is earned for nothing](bugs/containment/bug-80-credit.md) | **open in part** |
| 81 | [a node with a narrow card keeps its clients behind](bugs/flow/bug-81-narrow-card.md) | a [limit](../docs/known-issues.md#limits) |
| 82 | [`config rollback` undid the rollback of the timer](bugs/changes/bug-82-rollback-after-the-timer.md) | mended |
| 83 | [the first burst on a narrow card deposed the leader](bugs/flow/bug-83-first-burst.md) | mended |
| 84 | [enough small floods could keep a takeover waiting for room in the feed](bugs/flow/bug-84-feed-that-stays-full.md) | mended |
| 85 | [a standby parsed the rest of a restarted peer's input in one step](bugs/deciding/bug-85-unsliced-inheritance.md) | mended |
| 86 | [a peer that acknowledges blindly takes a link beyond the node's card](bugs/flow/bug-86-blind-acks.md) | a [limit](../docs/known-issues.md#limits) without the link's true speed |
| 87 | [a takeover around a closing pass repeated announcements](bugs/export/bug-87-repeats-after-a-takeover.md) | mended |
| 88 | [a recovery stopped half-way](bugs/changes/bug-88-recover-half-way.md) | mended |
| 89 | [`show route --to` showed what no peer was sent](bugs/answers/bug-89-listing-during-a-change-of-policy.md) | mended |
| 90 | [a drained survivor stopped a recovery half-way](bugs/changes/bug-90-recover-with-a-drain.md) | mended |
| 91 | [a client's plan was dropped again and again at the start of a change](bugs/changes/bug-91-plan-dropped-at-the-start-of-a-change.md) | mended |
| 92 | [a takeover repeated withdrawals while one was deferred](bugs/deciding/bug-92-withdrawals-after-a-takeover.md) | mended |
| 93 | [under `routed`, a port that dropped the peers' packets ended their sessions](bugs/ingress/bug-93-routed-port-deaf-to-peers.md) | mended |
| 94 | [a plan that began again and again took all the planning](bugs/changes/bug-94-plans-among-sweeps.md) | mended |
| 95 | [a long list of dropped attributes was sent to peers](bugs/families/bug-95-long-list-of-dropped-attributes.md) | mended |
| 96 | [a starved majority cost some nodes their service](bugs/health/bug-96-starved-majority.md) | mended |
| 97 | [on a narrow card, a restart kept KEEPALIVEs waiting for seconds](bugs/flow/bug-97-keepalive-behind-copies.md) | mended |
| 98 | [with one far node, a restarted node could take over a minute to return](bugs/health/bug-98-far-node-rejoins.md) | mended |
| 99 | [with no fault, many slow clients were sent announcements twice](bugs/export/bug-99-marks-beyond-their-budget.md) | mended |
| 100 | [a node took silence to mean that no client was behind](bugs/health/bug-100-unheard-laggards.md) | mended |
| 101 | [the routes of a session that a change left to time out could leak](bugs/deciding/bug-101-leak-before-a-timeout.md) | mended |
| 102 | [`attributes.max_bytes` did not count the attributes that we drop](bugs/memory/bug-102-max-bytes.md) | mended |
| 103 | [a cut at the leader's zone took up to twice the promised half second](bugs/health/bug-103-cut-timed-afresh.md) | mended |
| 104 | [beyond the distance that the default timers are for, a cut takes longer than half a second](bugs/health/bug-104-far-zones.md) | **open** |
| 105 | [a cluster was founded after `cluster recover` had failed](bugs/bootstrap/bug-105-founding-after-a-failed-recover.md) | mended |
| 106 | [a removed node was believed if a rewritten file named it](bugs/bootstrap/bug-106-removed-node-in-a-rewritten-file.md) | mended, up to a [limit](checked-limits.md) |
| 107 | [a stop on a cut-off node reset sessions that the majority served](bugs/maintenance/bug-107-stop-in-a-minority.md) | mended |
| 108 | [`cluster stop` left one node running if the operator hung up](bugs/maintenance/bug-108-stop-half-way.md) | mended |
| 109 | [a recovery with one survivor kept a change on trial](bugs/maintenance/bug-109-lone-survivor-on-trial.md) | mended |
| 110 | [a node's pause has stalled clients closed](bugs/deciding/bug-110-sweep-while-away.md) | mended |
| 111 | [a feed that churned paid for a peer that slowly varied its paths](bugs/memory/bug-111-churning-feed-blamed.md) | **open** |
| 112 | [a feed paid for best paths that another peer handed back](bugs/memory/bug-112-hidden-feed.md) | mended |
| 113 | [a flooder's growth was excused while import policy changed](bugs/memory/bug-113-flood-during-a-reimport.md) | mended |
| 114 | [a crowded shard was packed in one step](bugs/export/bug-114-packing-a-crowded-shard.md) | mended |
| 115 | [asking about one prefix took nodes past their budget](bugs/deciding/bug-115-one-prefix-with-long-paths.md) | mended |
| 116 | [the budget refused configurations that fit, and let others pass it](bugs/memory/bug-116-configuration-and-budget.md) | mended |
| 117 | [a loop that allocated lost all that it had taken](bugs/memory/bug-117-loop-that-allocates.md) | **open in part** |
| 118 | [an endless loop has a starved node taken out](bugs/containment/bug-118-loop-on-a-starved-node.md) | **open** |
| 119 | [after a move, a peer that reopened its window was sent nothing](bugs/sessions/bug-119-window-reopened-after-a-move.md) | mended |
| 120 | [a flood with the right sequence numbers stopped other flooded sessions' packets](bugs/ingress/bug-120-flood-with-known-numbers.md) | mended |
| 121 | [a link that becomes narrow beyond the card queues for over a second](bugs/flow/bug-121-narrow-beyond-the-card.md) | a [limit](../docs/known-issues.md#limits) |
| 122 | [`cluster stop` left slow clients to their hold timers](bugs/maintenance/bug-122-stop-with-slow-clients.md) | mended |
| 123 | [two changes of export policy have a stalled client closed](bugs/changes/bug-123-two-changes-across-a-gap.md) | mended |
| 124 | [a takeover after a change of export policy sends a table again](bugs/deciding/bug-124-takeover-after-a-change.md) | mended |
| 125 | [a path that End-of-RIB has ended is advertised again](bugs/deciding/bug-125-dead-path-returns.md) | mended |
| 126 | [a node that could not hand over its newer record kept the cluster from forming](bugs/changes/bug-126-newer-record-out-of-reach.md) | mended |
| 127 | [a fault that began as a door or a session moved ended that session](bugs/ingress/bug-127-fault-as-a-door-moves.md) | mended |
| 128 | [an outage of all links cost the last leader its service](bugs/health/bug-128-outage-cost-the-leader.md) | mended |
| 129 | [every survivor refused `cluster recover` if one had missed a change of the nodes](bugs/bootstrap/bug-129-recover-with-a-survivor-behind.md) | mended |
| 130 | [among starved nodes, a deaf one was kept for up to 19 s](bugs/health/bug-130-deaf-among-starved.md) | mended |
| 131 | [under `routed`, a lone peer was not helped after a trial that was in vain](bugs/ingress/bug-131-lone-peer-after-a-futile-trial.md) | mended, up to a [limit](checked-limits.md) |
| 132 | [a takeover after a change of policy can still repeat routes](bugs/deciding/bug-132-no-copy-saw-the-change.md) | mended |
| 133 | [a stalled client with a deferred withdrawal was closed when it read on](bugs/export/bug-133-deferred-across-a-gap.md) | mended |
| 134 | [a slow copy was begun again for as long as a flood lasted](bugs/flow/bug-134-slow-copy-begun-again.md) | mended |
| 135 | [a lasting flood on narrow cards takes a healthy node out](bugs/flow/bug-135-queue-taken-for-distance.md) | a [limit](../docs/known-issues.md#limits) |
| 136 | [among starved nodes a dead one stayed in service for seconds](bugs/health/bug-136-dead-among-starved.md) | **open in part** |
| 137 | [a shard's new owner withdrew a route one barrier too early](bugs/deciding/bug-137-new-owner-withdraws-early.md) | mended |
| 138 | [under a long policy, a route could get another route's verdict](bugs/export/bug-138-two-routes-of-one-class.md) | mended |
| 139 | [a route outlived a filter that was applied during its quarantine](bugs/containment/bug-139-filter-during-a-quarantine.md) | mended |
| 140 | [after an early release, a deferred withdrawal waited for some other change](bugs/containment/bug-140-deferred-across-a-release.md) | mended |
| 141 | [an IPv6 route that was sent early stood for another, which was never sent](bugs/export/bug-141-twin-of-a-route-sent-early.md) | mended |
| 142 | [a crafted AS path could pass a long import filter](bugs/export/bug-142-colliding-path-passes-a-filter.md) | mended |
| 143 | [a release in the middle of a pass let a needed tombstone be swept](bugs/containment/bug-143-release-in-mid-pass.md) | mended |
| 144 | [a takeover after two refreshes left a dead route for ever](bugs/deciding/bug-144-dead-route-purged-early.md) | mended |
| 145 | [a session whose parser had failed was read as having no routes](bugs/containment/bug-145-read-after-a-failed-parser.md) | mended |
| 146 | [one peer's long AS path ended other peers' sessions](bugs/families/bug-146-path-too-long-to-widen.md) | mended |
| 147 | [a route with a malformed SRv6 service was passed on without it](bugs/families/bug-147-bad-srv6-service.md) | mended |
| 148 | [a filter or a term could take ONLY_TO_CUSTOMER off, and so leak](bugs/families/bug-148-only-to-customer-removed.md) | mended |
| 149 | [two targets of speed are missed](bugs/flow/bug-149-missed-targets.md) | **open** |
| 150 | [a change that was held back outlasted its path, and removed another session's route](bugs/changes/bug-150-change-outlasts-its-path.md) | mended |
| 151 | [a session that ended during its replay voided no withdraw barrier](bugs/sessions/bug-151-session-ends-in-its-replay.md) | mended |
| 152 | [`explain` called a route refused that was only on its way](bugs/deciding/bug-152-route-on-its-way.md) | mended |
| 153 | [`explain` said that no peer had announced a prefix, when it could not know](bugs/answers/bug-153-explain-denies-a-prefix.md) | mended |
| 154 | [a session that was being taken over was shown as idle](bugs/sessions/bug-154-idle-in-a-takeover.md) | mended |
| 155 | [an MRT dump lacked the peers of a node that did not answer](bugs/compare/bug-155-dump-without-peers.md) | mended |
| 156 | [a new owner counted dead routes, and reset a peer that was within its limit](bugs/deciding/bug-156-dead-routes-counted-at-a-takeover.md) | mended |
| 157 | [loss that begins on all links at once takes a node out](bugs/health/bug-157-shared-loss.md) | mended, up to a [limit](checked-limits.md) |
| 158 | [a sound route that a quarantined path displaced in mid-pass was never sent](bugs/export/bug-158-displaced-in-mid-pass.md) | mended |
| 159 | [a cached pass was served before a release was followed, and left a stale route](bugs/containment/bug-159-cached-pass-before-a-release.md) | mended |
| 160 | [a session that we cut off let a withdrawal overtake another peer's path](bugs/sessions/bug-160-cut-off-with-unparsed-input.md) | mended |
| 161 | [`node drain` said that a node with the last copies of a session held nothing](bugs/maintenance/bug-161-drain-of-a-node-that-is-down.md) | mended |
| 162 | [a version's number was used again, and `apply` overwrote a change that it had not seen](bugs/changes/bug-162-version-used-again.md) | mended |
| 163 | [a copy that had lost a session's routes did not always tell the owner](bugs/health/bug-163-lost-copy-not-reported.md) | mended |
| 164 | [counting dead routes after a takeover could hold a thread for seconds](bugs/deciding/bug-164-unsliced-count-of-dead-routes.md) | mended |
| 165 | [what a worker had asked of one generation took effect in the next](bugs/health/bug-165-request-of-an-earlier-generation.md) | mended |
| 166 | [input that was dropped before a close was acknowledged](bugs/sessions/bug-166-input-dropped-before-a-close.md) | mended |
| 167 | [one SYN cookie opened a second connection](bugs/sessions/bug-167-cookie-spent-twice.md) | mended |
| 168 | [damage to a segment inside a bundle went unnoticed](bugs/deciding/bug-168-damage-in-a-bundle.md) | mended |
| 169 | [a node that skipped a change of export policy went back to the one before](bugs/export/bug-169-skipped-export-rules.md) | mended |
| 170 | [one short outage passed for loss on links that were new](bugs/health/bug-170-outage-of-new-links.md) | mended |
| 171 | [nodes that lost packets both ways hid each other](bugs/health/bug-171-lossy-nodes-hid-each-other.md) | mended |
| 172 | [most nodes were taken out for loss, a few at a time](bugs/health/bug-172-most-went-out-a-few-at-a-time.md) | **open in part** |
| 173 | [a change of the configuration missed what was on its way](bugs/changes/bug-173-change-missed-what-was-on-its-way.md) | mended |
| 174 | [a lower limit was held against half a replay](bugs/sessions/bug-174-limit-in-mid-replay.md) | mended |
| 175 | [`diff` said that splitting a range resets its sessions](bugs/previews/bug-175-diff-of-a-split-range.md) | mended |
| 176 | [one range's spent cookies spoilt those of other peers](bugs/sessions/bug-176-spent-cookies-spoil-others.md) | mended |
| 177 | [a session outlived its reset, and took the next connection's segments](bugs/sessions/bug-177-reset-lost-in-a-move.md) | mended |
| 178 | [the lab blamed the reset of a connection that the peer had given up](bugs/sessions/bug-178-reset-of-a-connection-given-up.md) | mended |
| 179 | [the order of a node's gateways split its rack](bugs/ingress/bug-179-gateways-in-another-order.md) | mended |
| 180 | [a silent peer waited by its group's hold time, not the agreed one](bugs/sessions/bug-180-patience-by-the-wrong-hold-time.md) | mended |
| 181 | [a feed lost its room whenever its charge dipped](bugs/flow/bug-181-room-lost-in-a-dip.md) | mended |
| 182 | [work that came and went excused ever more growth](bugs/health/bug-182-work-excused-again.md) | mended |
| 183 | [a slow reader paid for the output of others](bugs/memory/bug-183-slow-reader-paid-for-others.md) | mended |
| 184 | [a configuration that had got past bug 148's refusal still took ONLY_TO_CUSTOMER off](bugs/changes/bug-184-saved-configuration-strips-the-mark.md) | mended |
| 185 | [`/v1/summary` left out sessions that were cut off, and did not say so](bugs/answers/bug-185-summary-without-cut-off-sessions.md) | mended |
| 186 | [sixteen long explanations at once took a node past its budget](bugs/answers/bug-186-explanations-at-once.md) | mended |
| 187 | [a false alarm could leave a freed block in use](bugs/containment/bug-187-freed-block-after-a-false-alarm.md) | mended |
| 188 | [a copy that had been dropped could end a session](bugs/sessions/bug-188-dropped-copy-ends-a-session.md) | mended |
| 189 | [a stalled client was sent routes under export rules that had ended](bugs/export/bug-189-pass-outlives-its-rules.md) | mended |
| 190 | [a joiner that missed being dropped ended its process](bugs/health/bug-190-joiner-misses-being-dropped.md) | mended |
| 191 | [a slightly lossy node hid very lossy ones](bugs/health/bug-191-slight-loss-hid-heavy-loss.md) | mended |
| 192 | [a starved node passed for slow](bugs/health/bug-192-starved-passed-for-slow.md) | mended |
| 193 | [two trials of doors ended together](bugs/ingress/bug-193-two-trials-ended-together.md) | mended |
| 194 | [shared loss delayed the remedy for lost large packets](bugs/health/bug-194-shared-loss-delayed-a-remedy.md) | mended, up to a [limit](checked-limits.md) |
| 195 | [a pass that is given up is sent again](bugs/export/bug-195-given-up-pass-is-sent-again.md) | mended |
| 196 | [when all nodes were accused at once, no door was tried](bugs/ingress/bug-196-all-nodes-accused-at-once.md) | **open in part** |
| 197 | [a saved file that could not be read for a moment was overwritten](bugs/bootstrap/bug-197-unread-disk-overwritten.md) | mended |
| 198 | [clients' output had a feed closed](bugs/memory/bug-198-output-closed-a-feed.md) | mended |
| 199 | [a copy of any slot excused every peer's flood](bugs/memory/bug-199-flood-during-a-copy.md) | mended |
| 200 | [a rack that had lost one IP version was never tried in the other](bugs/ingress/bug-200-rack-without-one-ip-version.md) | **open in part** |
| 201 | [a call to the kernel that failed once was not made again](bugs/sessions/bug-201-failed-call-not-made-again.md) | mended |
| 202 | [two commands reported success after a failed write](bugs/changes/bug-202-success-after-a-failed-write.md) | mended |
| 203 | [a peer could join a cached pass that another node had swept away](bugs/export/bug-203-cached-pass-in-a-gap.md) | mended |
| 204 | [a change ended every node that could start no thread](bugs/changes/bug-204-no-thread-for-a-change.md) | mended |
| 205 | [a small peer pays when new work passes seven eighths](bugs/memory/bug-205-work-passes-seven-eighths.md) | **open in part** |
| 206 | [after a release in mid-pass, a client with ADD-PATH lost its last path](bugs/containment/bug-206-last-path-after-a-release.md) | mended |
| 207 | [a restart on cards that had just fallen to 8 Mbit/s ended sessions, once](bugs/flow/bug-207-restart-on-fallen-cards.md) | **open in part** |
| 208 | [`make test` counted a failure although every test had passed](bugs/answers/bug-208-garbled-count.md) | mended |
| 209 | [a move after a long flood on narrow cards ends a session with our hold timer](bugs/flow/bug-209-second-move-on-narrow-cards.md) | **open** |
| 210 | [a hand-over behind a hidden backup withdrew the prefix](bugs/upgrade/bug-210-hand-over-behind-a-hidden-backup.md) | mended |
| 211 | [after a change, new peers' first tables had a route that both configurations forbid them](bugs/export/bug-211-cached-table-of-old-policy.md) | mended |
| 212 | [one change that ends upstream A and lets B through withdrew nearly the whole table](bugs/deciding/bug-212-switch-of-upstreams.md) | mended |
| 213 | [the lone survivor of a recovery overwrote the only copy of every change](bugs/bootstrap/bug-213-survivor-is-overwritten.md) | mended |
| 214 | [a cluster of one overwrote its corrupt `state`](bugs/bootstrap/bug-214-corrupt-state-is-overwritten.md) | mended |
| 215 | [`config rollback` undid a change that its author had not seen](bugs/changes/bug-215-rollback-overwrites-unseen.md) | mended |
| 216 | [a rival was founded beside a cluster that could be reached](bugs/bootstrap/bug-216-refusal-is-no-absence.md) | mended |
| 217 | [nodes that were restored from old copies founded a rival](bugs/bootstrap/bug-217-restored-nodes-found-a-rival.md) | mended |
| 218 | [a removed majority founded a rival](bugs/bootstrap/bug-218-removed-majority-founds-a-rival.md) | mended |
| 219 | [former nodes that were wiped founded a rival](bugs/bootstrap/bug-219-former-nodes-found-a-rival.md) | mended |
| 220 | [`cluster recover` founded a cluster, and said only "n2 is running"](bugs/bootstrap/bug-220-recover-hides-its-founding.md) | mended |
| 221 | [a mistake in one node's file kept the cluster from forming](bugs/bootstrap/bug-221-draft-keeps-cluster-down.md) | mended |
| 222 | [after two replacements, one bad disk kept the cluster from forming](bugs/bootstrap/bug-222-bad-disk-after-replacements.md) | mended |
| 223 | [nodes that were listed inline could not be removed](bugs/bootstrap/bug-223-recover-with-inline-nodes.md) | mended |
| 224 | [a change of export policy just after routes had ended withdrew that table, or leaked it](bugs/deciding/bug-224-filter-in-a-sweep.md) | mended |
| 225 | [letting one upstream in, and taking the other away once `apply` had returned, withdrew the table](bugs/deciding/bug-225-make-before-break.md) | mended |
| 226 | [a change of export policy overtook acknowledged paths](bugs/deciding/bug-226-filter-overtakes-input.md) | mended |
| 227 | [a peer that was given its first export policy was sent a route that no configuration allowed it](bugs/export/bug-227-opened-peer-gets-old-table.md) | mended |
| 228 | [after a change and its rollback, a peer that was behind was sent routes that neither allowed it](bugs/changes/bug-228-rollback-leaks-to-slow-peer.md) | mended |
| 229 | [a session that began after a change got the old next hop or cluster id](bugs/sessions/bug-229-new-session-gets-old-settings.md) | mended |
| 230 | [during a change of import, a route whose backup is hidden was kept for seconds](bugs/deciding/bug-230-hidden-route-kept-in-a-change.md) | mended |
| 231 | [during a change of import, some plain announcements waited for 9 s](bugs/export/bug-231-change-waits-for-review.md) | mended |
| 232 | [turning up one peer stopped other peers' changes for 5 s](bugs/sessions/bug-232-new-peer-halts-all-routes.md) | mended |
| 233 | [policy could set a next hop that resets every FRR client](bugs/families/bug-233-bad-next-hop.md) | mended |
| 234 | [a flapper kept a withdrawn route alive at a slow client](bugs/deciding/bug-234-flapper-starves-slow-client.md) | mended |
| 235 | [a path that End-of-RIB had ended still hid the live one](bugs/restart/bug-235-dead-path-hides-live-one.md) | mended |
| 236 | [End-of-RIB and the end of a refresh did not wait for the barrier](bugs/deciding/bug-236-marker-overtakes-barrier.md) | mended |
| 237 | [a path that went while it was outranked left no trace](bugs/deciding/bug-237-outranked-path-leaves-no-trace.md) | mended |
| 238 | [two hidden paths that crossed on their way hid a plain one](bugs/deciding/bug-238-hidden-paths-cross.md) | mended |
| 239 | [the end of a refresh came before any path of a large route](bugs/export/bug-239-cut-route-misses-its-marker.md) | mended |
| 240 | [a peer's new path overtook its changes that were held back](bugs/deciding/bug-240-held-back-paths-step-back.md) | mended |
| 241 | [the refeed made a withdrawn path the best again](bugs/deciding/bug-241-refeed-reorders-paths.md) | mended |
| 242 | [a path that End-of-RIB had ended was advertised again](bugs/deciding/bug-242-dead-runner-up.md) | mended |
| 243 | [just after shards had moved, clients were sent paths of a session that had ended](bugs/deciding/bug-243-ended-path-after-a-read.md) | mended |
| 244 | [a peer that flapped a long hidden path held another's withdrawal up](bugs/deciding/bug-244-hidden-flapper-holds-a-withdrawal.md) | mended |
| 245 | [last copies on a slow way were neither taken up nor given up](bugs/health/bug-245-slow-last-copy.md) | mended |
| 246 | [a slow AS-path expression was taken for a loop, and an honest upstream was quarantined](bugs/containment/bug-246-slow-expression.md) | mended |
| 247 | [a peer's dead routes outlived its End-of-RIB](bugs/restart/bug-247-two-restarting-sessions.md) | mended |
| 248 | [refreshes of one family kept another's stale routes for ever](bugs/restart/bug-248-stale-timer-shared.md) | mended |
| 249 | [a crash lost a reset that was put off](bugs/sessions/bug-249-put-off-reset-is-lost.md) | mended, up to a [limit](checked-limits.md) |
| 250 | [a takeover lost a signed peer's reset](bugs/sessions/bug-250-signed-reset-lost.md) | mended |
| 251 | [the Restart Time ended up to a second early](bugs/restart/bug-251-restart-time-ends-early.md) | mended |
| 252 | [a takeover lengthened the Restart Time by two seconds](bugs/sessions/bug-252-takeover-adds-two-seconds.md) | mended |
| 253 | [a peer that had just been held down got a second session](bugs/memory/bug-253-held-peer-comes-in.md) | mended |
| 254 | [two paths of one peer swapped their ids](bugs/deciding/bug-254-paths-swap-their-ids.md) | mended |
| 255 | [`show cluster` promises a failure that ends every session, while a node is drained](bugs/maintenance/bug-255-tolerance-counts-drained.md) | mended |
| 256 | [an unforced `node drain`, or SIGTERM, of the only node that gets the router's packets ends every session](bugs/maintenance/bug-256-drain-to-deaf-doors.md) | mended |
| 257 | [an unforced `node drain` ends every IPv6 session, if the other nodes have no IPv6 gateway](bugs/maintenance/bug-257-drain-last-with-gateway.md) | mended |
| 258 | [`node add` says "No session is reset", and sessions then time out on nodes that have no gateway for them](bugs/bootstrap/bug-258-added-nodes-without-a-gateway.md) | mended |
| 259 | [`diff` said "No session is reset" for an import policy that splits shared attributes, and the feed was closed](bugs/previews/bug-259-diff-misses-split-attributes.md) | mended |
| 260 | [`diff` said "No session is reset" for lifting a filter on long attributes, and the feed was closed](bugs/previews/bug-260-diff-misses-long-refused-routes.md) | mended |
| 261 | [a node that wakes from a pause answers 200 with routes that were withdrawn seconds ago](bugs/answers/bug-261-woken-node-answers.md) | mended |
| 262 | [`peer clear` says "Cleared", and the peer's session goes on](bugs/changes/bug-262-clear-on-a-woken-node.md) | mended |
| 263 | [`dump mrt` gave paths as those of 0.0.0.0 in AS 0](bugs/compare/bug-263-dump-of-a-new-peer.md) | mended |
| 264 | [over HTTP/1.0, a listing or dump that failed half-way looked whole](bugs/compare/bug-264-short-dump-over-http-1-0.md) | mended |
| 265 | [`config check` printed a misplaced password](bugs/access/bug-265-password-in-an-error.md) | mended |
| 266 | [while sessions move, `show summary --json` leaves established peers out, or miscounts them, with empty `silent_nodes`](bugs/answers/bug-266-summary-while-moving.md) | mended |
| 267 | [after a pause, a node's `events` have wrong times and a wrong order, and lack some, for good](bugs/answers/bug-267-events-after-a-pause.md) | mended |
| 268 | [a peer's "last error" goes back to that of an earlier session](bugs/answers/bug-268-old-last-error.md) | mended |
| 269 | [sessions that end when the cluster starts afresh have no event, no last error and no count](bugs/answers/bug-269-lost-sessions-leave-no-trace.md) | mended |
| 270 | [a slow peer's lag starts again from 0 whenever its session moves](bugs/export/bug-270-lag-after-a-move.md) | mended |
| 271 | [`show route --from` and `explain` left out the attribute for which import refused the route](bugs/answers/bug-271-from-hides-attributes.md) | mended |
| 272 | [a reader of one node's API can make the operator's commands fail on other nodes](bugs/access/bug-272-reader-shuts-operator-out.md) | mended |
| 273 | [while the authority is replaced, curl cannot verify the new certificates](bugs/access/bug-273-curl-fails-with-both-authorities.md) | mended |
| 274 | [one long AS-path expression on export took node after node out](bugs/containment/bug-274-one-long-expression.md) | mended |
| 275 | [AS-path filters took every node past its memory budget at once, and `apply` did not refuse them](bugs/memory/bug-275-path-filters-pass-the-budget.md) | mended |
| 276 | [with 60,000 AS-path terms, `peer disable` had healthy nodes taken out](bugs/health/bug-276-disable-takes-a-node-out.md) | mended |
| 277 | [`config rollback` took a configuration for which `apply` found no room](bugs/memory/bug-277-rollback-passes-the-budget.md) | mended |
| 278 | [a zone whose partial fault reaches the other two zones one after the other is never taken out, and every session ends](bugs/health/bug-278-spreading-zone-fault-stalls-all.md) | mended |
| 279 | [a sick node that holds one last copy is kept for 10 s, and sessions on healthy nodes time out](bugs/health/bug-279-last-copy-stalls-bystanders.md) | mended |
| 280 | [two nodes that each lose two links stall the whole cluster for as long as that lasts, though a majority is connected](bugs/health/bug-280-chain-of-cuts-stalls-all.md) | **open in part** |
| 281 | [where the nodes' links share the peers' way, one link that loses large packets ends sessions](bugs/ingress/bug-281-carried-packets-stall-unseen.md) | mended |
| 282 | [while the router is down, a node without a carrier is given its work back, and `on_link` sessions end](bugs/ingress/bug-282-dead-switch-gets-work-back.md) | mended |
| 283 | [with two routers on the segment, one that loses its uplink ends sessions that other nodes could serve](bugs/ingress/bug-283-standbys-share-a-dead-router.md) | mended |
| 284 | [with no gateway for IPv6, a cut between two switches ends every IPv4 session](bugs/ingress/bug-284-trunk-cut-without-ipv6-gateway.md) | mended |
| 285 | [the nodes' ARP makes a router that checks for conflicts give up its own address](bugs/ingress/bug-285-router-loses-its-address.md) | **open in part** |
| 286 | [when two of three ports stop receiving IP, the sound node is called faulty, and every session ends](bugs/health/bug-286-healthy-node-blamed.md) | **open in part** |
| 287 | [beside `doors`, the service address is never tried on another node, though `on_link` peers use it](bugs/ingress/bug-287-service-door-never-tried.md) | mended |
| 288 | [a node that returns from a pause or a cut has dozens of prompt clients closed and held down, for what they had not read when it left](bugs/memory/bug-288-returning-node-evicts-readers.md) | mended |
| 289 | [a short outage of the peers' switch makes all clients "slow readers", and most are closed and held down](bugs/memory/bug-289-outage-evicts-prompt-readers.md) | mended |
| 290 | [a node that has restarted cannot forget withdrawn prefixes for 36 s, and has a steadily churning feed closed](bugs/memory/bug-290-restart-closes-churning-feed.md) | mended |
| 291 | [once a stalled client has been given up, a takeover or a drain closes other clients that are merely slower than the churn](bugs/memory/bug-291-takeover-closes-slow-bystanders.md) | mended |
| 292 | [one stalled client has an honest feed closed and held down, and keeps its own session (bug 22 by another way)](bugs/memory/bug-292-stalled-client-closes-loading-feed.md) | mended |
| 293 | [a feed that reconnects with exactly the table that it had is closed for growth, and held down](bugs/memory/bug-293-returning-feed-is-closed.md) | mended |
| 294 | [a client that stalled in a closing pass was closed for prefixes that came and went](bugs/restart/bug-294-stall-in-a-closing-pass.md) | mended |
| 295 | [a stalled client is given up while over half of the share for routes is free](bugs/memory/bug-295-given-up-with-half-free.md) | mended |
| 296 | [stale routes counted towards `max_prefixes` after their withdrawal](bugs/restart/bug-296-dead-routes-count.md) | mended |
| 297 | [the late OPEN of a collision's loser reset the established session](bugs/sessions/bug-297-late-open.md) | mended |
| 298 | [a slow peer that never stops reading gets a TCP reset, and no Cease or shutdown message](bugs/sessions/bug-298-slow-peer-gets-no-cease.md) | mended |
| 299 | [after a restart, a client was sent best paths again](bugs/export/bug-299-copied-table-misdates.md) | mended |
| 300 | [after a restart, a client that was behind was sent best paths again](bugs/deciding/bug-300-copy-forgets-dates.md) | mended |
| 301 | [slow clients of like update groups were sent routes again](bugs/export/bug-301-private-pass-is-shared.md) | mended |
| 302 | [an ADD-PATH client that kept up was sent paths again](bugs/export/bug-302-prompt-client-repeats.md) | mended |
| 303 | [refreshes brought withdrawals of prefixes that the client never held](bugs/export/bug-303-want-overtakes-its-lists.md) | mended |
| 304 | [an accepted `node add` barred every further change](bugs/changes/bug-304-added-node-bars-every-change.md) | mended |
| 305 | [with a configuration of over 2 MiB, `config confirm` destroyed the version that `config rollback` needs](bugs/changes/bug-305-confirm-drops-the-way-back.md) | mended |
| 306 | [a node waited for the hold time of a session that had long ended](bugs/maintenance/bug-306-ended-session-keeps-node-running.md) | mended |
| 307 | [a peer that went down in a failover kept its routes for two and a half Restart Times](bugs/restart/bug-307-restart-time-runs-slow.md) | mended |
| 308 | [a Cease behind a backlog was dropped at a reset](bugs/sessions/bug-308-cease-behind-a-backlog.md) | mended |
| 309 | [a Cease that was sent during a failover was lost](bugs/restart/bug-309-cease-in-a-takeover.md) | **open in part**, and in part a [limit](checked-limits.md) |
| 310 | [after a node's restart, peers of a capped range that have left cannot return](bugs/memory/bug-310-capped-range-after-restart.md) | mended |
| 311 | [one well-formed extended community from eBGP crashed GoBGP clients](bugs/families/bug-311-gobgp-crashes-on-a-community.md) | mended |
| 312 | [a state machine error lacked the type of the unexpected message](bugs/sessions/bug-312-fsm-error-lacks-its-type.md) | mended |
| 313 | [LOSS counts a burst of lost heartbeats as one](bugs/health/bug-313-loss-in-bursts-is-understated.md) | mended |
| 314 | [a bad tunnel or a repeated Prefix-SID TLV was taken out without a word](bugs/answers/bug-314-pruned-attribute-is-not-logged.md) | mended |
| 315 | [crossed calls after one restart were taken for a second](bugs/restart/bug-315-crossed-calls.md) | mended |
| 316 | [a node that gets heartbeats but has no connection for the log answers no request, and never exits on SIGTERM](bugs/health/bug-316-heartbeats-without-the-log-hang.md) | mended |
| 317 | [a stopping cluster lets peers back in, and leaves those sessions to a reset or to their hold timers](bugs/maintenance/bug-317-stop-lets-peers-back-in.md) | mended |
| 318 | [on SIGTERM a cluster of one leaves a slow client with neither a Cease nor a reset](bugs/bootstrap/bug-318-lone-node-leaves-slow-client.md) | mended |
| 319 | [two `cluster stop` at once both fail, although the cluster stops, and nobody is told which node is left](bugs/maintenance/bug-319-two-stops-both-fail.md) | mended |
| 320 | [a trial was never rolled back while the leader's main thread hung](bugs/changes/bug-320-trial-outlasts-a-stuck-leader.md) | mended |
| 321 | [commands side by side took a node past its budget, if the configuration was long](bugs/memory/bug-321-changes-at-once-pass-the-budget.md) | mended |
| 322 | [an unforced `node drain` has idle feeds closed, on nodes whose share for routes is under half full](bugs/memory/bug-322-drain-closes-long-routes.md) | mended |
| 323 | [SIGTERM takes a node away although `node drain` is refused for lack of memory, and a feed is closed](bugs/memory/bug-323-sigterm-skips-the-memory-check.md) | mended |
| 324 | [two drains at the same moment both pass the check of memory, and a feed is closed](bugs/memory/bug-324-two-drains-pass-the-memory-check.md) | mended |
| 325 | [the quarantine is lost when two nodes of three restart, although the third runs on](bugs/containment/bug-325-quarantine-lost-with-a-majority.md) | mended |
| 326 | [a node that keeps crashing is never damped](bugs/health/bug-326-crash-loop-is-not-damped.md) | mended |
| 327 | [after its 10 s, the holder of a last copy is taken out and admitted again eight times a second](bugs/health/bug-327-last-copy-goes-in-and-out.md) | mended |
| 328 | [a `node drain` that fails for lack of `--force` drains the node all the same](bugs/maintenance/bug-328-refused-drain-drains.md) | mended |
| 329 | [a peer's bursts held up the 360 s for its stale routes](bugs/restart/bug-329-stale-timer-under-churn.md) | mended |
| 330 | [the limit of 4,096 paths to a route is applied only at 4,608](bugs/memory/bug-330-crowded-route-passes-its-limit.md) | mended |
| 331 | [each change of leader begins the 10 s for lost sessions anew, and all withdrawals wait meanwhile](bugs/health/bug-331-new-leader-restarts-the-ten-seconds.md) | mended |
| 332 | [a minority began a table that was asked for after the cut](bugs/export/bug-332-minority-answers-a-refresh.md) | mended |
| 333 | [beside flappers, a hidden withdrawal takes longer than 30 ms](bugs/export/bug-333-flappers-delay-hidden-withdrawals.md) | a [limit](../docs/known-issues.md#limits) |
| 334 | [an accepted AS-path filter let one peer end every session, and took nodes past their budget](bugs/answers/bug-334-general-search-takes-nodes-out.md) | mended |
| 335 | [a filtered peer that joined during a load was sent withdrawals of prefixes that it never held](bugs/export/bug-335-joining-peer-gets-withdrawals.md) | mended |
| 336 | [a peer that is slowed for its markers is then closed for the burst that the slowing made](bugs/memory/bug-336-slowed-peer-is-closed.md) | mended |
| 337 | [a move ended the session of a peer whose hold-down was over](bugs/sessions/bug-337-hold-down-outlasts-a-move.md) | mended |
| 338 | [around a takeover, prompt clients were sent a withdrawal twice](bugs/deciding/bug-338-takeover-withdraws-twice.md) | mended |
| 339 | [ending one busy peer during a change of import stopped everybody's withdrawals](bugs/sessions/bug-339-busy-peer-ends-in-a-change.md) | mended |
| 340 | [after churn in bursts, a slow client was still wrong 30 s after input went quiet](bugs/export/bug-340-bursts-make-closing-pass-long.md) | mended |
| 341 | [while export rules kept changing, a client that was slower than the churn got no End-of-RIB](bugs/export/bug-341-changes-starve-a-slow-client.md) | mended |
| 342 | [a takeover loses a signed peer's close, and its graceful restart with it, if the peer has just sent something](bugs/sessions/bug-342-signed-close-lost-in-takeover.md) | mended |
| 343 | [a change of export rules had prompt clients sent best paths that never changed](bugs/deciding/bug-343-change-repeats-a-steady-best-path.md) | mended |
| 344 | [when all peers reconnected at once, the tables took up to 48 s](bugs/export/bug-344-reconnects-take-a-pass-each.md) | mended |
| 345 | [when input went quiet, a crawling client was closed for prefixes that came and went](bugs/memory/bug-345-lull-closes-a-crawler.md) | mended |
| 346 | [the second of two operators who rolled back one change put it back](bugs/changes/bug-346-second-rollback.md) | mended |
| 347 | [machines whose names had passed to others founded a rival](bugs/bootstrap/bug-347-moved-nodes-found-a-rival.md) | mended, up to a [limit](checked-limits.md) |
| 348 | [after a change of authority, former or restored nodes could found a rival](bugs/bootstrap/bug-348-new-authority-lets-a-rival-form.md) | **open in part**, and in part a [limit](checked-limits.md) |
| 349 | [a node still guessed its own entry from a refused file](bugs/changes/bug-349-next-entry-spills-into-own.md) | mended |
| 350 | [a `name` in a `[[peer]]` kept a cluster of one down](bugs/bootstrap/bug-350-named-peer-keeps-lone-node-down.md) | mended |
| 351 | [the release before could not roll back a confirmed change](bugs/bootstrap/bug-351-way-back-breaks-rollback.md) | mended |
| 352 | [the `cluster stop` that a failed `cluster recover` advises stops the real cluster too](bugs/bootstrap/bug-352-advised-stop-ends-both-clusters.md) | mended |
| 353 | [a removed node with its first file served beside the cluster that called it](bugs/bootstrap/bug-353-called-lone-node-serves-on.md) | mended |
| 354 | [one well-formed Prefix-SID crashes GoBGP](bugs/families/bug-354-gobgp-crashes-on-an-srv6-service.md) | **open in part** |
| 355 | [a draft that was refused as too long took a restarting node past its budget](bugs/memory/bug-355-long-draft-passes-the-budget.md) | mended |
| 356 | [the new program could not disable a peer on nodes of the release before](bugs/changes/bug-356-new-command-cannot-disable.md) | mended |
| 357 | [one old disk outranked four good ones, once a cluster had begun again from its file](bugs/bootstrap/bug-357-one-old-disk-outranks-all.md) | mended |
| 358 | [a command whose node died did not say that it may have been carried out](bugs/bootstrap/bug-358-recover-dies-after-founding.md) | mended |
| 359 | [a graceful restart or a refresh counts a peer's unchanged attribute sets again, and it is closed and held down](bugs/memory/bug-359-refresh-doubles-attribute-sets.md) | mended |
| 360 | [after two overlapping changes, a new session's restart or refresh took its best paths away](bugs/deciding/bug-360-second-change-drops-paths.md) | mended |
| 361 | [to shrink to one node and grow again silently brought the old configuration back](bugs/bootstrap/bug-361-second-growth-brings-old-rules.md) | mended |
| 362 | [during a change of import, a client that kept up was sent nothing for 5 s](bugs/export/bug-362-change-freezes-a-prompt-client.md) | mended |
| 363 | [a change of import that came while shards were moving stopped their prefixes for seconds](bugs/deciding/bug-363-change-halts-moved-shards.md) | mended |
| 364 | [paths that have already ended count towards the limit of 1,024 to one prefix, and their peer is closed and held down](bugs/deciding/bug-364-dead-paths-crowd-a-prefix.md) | mended |
| 365 | [an AS-path expression matched other routes than in FRR](bugs/import/bug-365-expression-differs-from-frr.md) | mended |
| 366 | [if a few routes flap, crawling clients are closed for prefixes that came and went](bugs/memory/bug-366-flaps-close-crawlers.md) | mended |
| 367 | [if the lone survivor's disk was full, the new machines never joined](bugs/memory/bug-367-full-survivor-admits-nobody.md) | mended |
| 368 | [other wrong headings let a refused file pass for one with one node](bugs/bootstrap/bug-368-misplaced-nodes-found-a-rival.md) | mended |
| 369 | [an AS-path expression of 400 characters took every node past its budget](bugs/memory/bug-369-nested-expression.md) | mended |
| 370 | [a node with its first file founded a rival beside a cluster of another protocol](bugs/bootstrap/bug-370-other-release-founds-a-rival.md) | mended |
| 371 | [a graceful restart wipes the timer of an unfinished refresh, and routes that were not sent again outlive their 360 s](bugs/restart/bug-371-restart-prolongs-a-refresh.md) | mended |
| 372 | [after a return to the earlier release, `Missing` advised a configuration that was 22 changes behind](bugs/bootstrap/bug-372-way-back-calls-old-disk-missing.md) | mended |
| 373 | [a slow client's End-of-RIB could lack routes that new export rules allow](bugs/restart/bug-373-end-of-rib-follows-old-rules.md) | **open in part** |
| 374 | [one peer's refresh markers made the shards' work quadratic](bugs/deciding/bug-374-many-epochs-slow-the-shards.md) | mended |
| 375 | [one disk that the others disbelieved kept them from forming the cluster](bugs/bootstrap/bug-375-disbelieved-disk-keeps-all-down.md) | mended |
| 376 | [after a restart amid thousands of events, one node can lack an old one that another has](bugs/answers/bug-376-copy-of-events-breaks-off.md) | mended |
| 377 | [a refresh waited for tens of seconds beside a busy peer](bugs/export/bug-377-busy-neighbour-starves-a-refresh.md) | mended |
| 378 | [a peer that was ceased in mid-table was not dialled for 30 s](bugs/ingress/bug-378-ceased-feed-is-not-dialled.md) | mended |
| 379 | [a node that died took up to 0.4 s of its events with it](bugs/answers/bug-379-death-loses-older-events.md) | mended |
| 380 | [while a node was drained, `diff` said "No session is reset" for a change that closed a feed](bugs/previews/bug-380-drained-node-blinds-diff.md) | mended |
| 381 | [a restarting peer showed the last error of an earlier session](bugs/answers/bug-381-restart-shows-old-last-error.md) | mended |
| 382 | [two dumps to one file spoilt each other, and a dump made a private file readable](bugs/compare/bug-382-two-dumps-spoil-each-other.md) | mended |
| 383 | [a change was confirmed by the disks of the nodes that it removed](bugs/changes/bug-383-leavers-alone-confirm.md) | mended |
| 384 | [a record that appeared after the start was overwritten unseen](bugs/bootstrap/bug-384-late-mount-is-overwritten.md) | mended |
| 385 | [a change of zones, or a node that is added in a new zone, has idle feeds closed](bugs/memory/bug-385-zones-close-idle-feeds.md) | mended |
| 386 | [`events --follow` showed a peer's events out of order](bugs/answers/bug-386-followed-events-out-of-order.md) | mended |
| 387 | [`show route --from` refused a restarting peer whose routes were in force](bugs/restart/bug-387-restarting-peer-is-not-listed.md) | mended |
| 388 | [`explain` left out the best path while a change was under way](bugs/answers/bug-388-explain-omits-a-kept-path.md) | mended |
| 389 | [an error showed a password under a misspelt key](bugs/access/bug-389-misspelt-password-in-an-error.md) | mended |
| 390 | [a difference that could not be printed counted as seen](bugs/previews/bug-390-unprinted-diff-counts-as-seen.md) | mended |
| 391 | [`node drain` waited two minutes for a node that had been removed or undrained](bugs/maintenance/bug-391-drain-meets-another-command.md) | mended |
| 392 | [`diff` said "No session is reset" when import stopped stripping an attribute, and the feed was closed](bugs/previews/bug-392-diff-misses-stripped-attributes.md) | mended |
| 393 | [an unforced `node drain`, or SIGTERM, had slow clients closed](bugs/memory/bug-393-drain-closes-slow-readers.md) | mended |
| 394 | [a drained node hands the lead to one that has no quorum, again and again, and every session ends](bugs/maintenance/bug-394-drained-leader-is-elected-again.md) | mended |
| 395 | [one graceful restart held up everybody's withdrawals, beside a busy peer](bugs/restart/bug-395-busy-neighbour-starves-a-restart.md) | mended |
| 396 | [links whose round trip has grown by 125 to 200 ms stay at their least credit](bugs/health/bug-396-longer-way-stays-slow.md) | mended |
| 397 | [a healthy node sits out its damping while no other reaches the peers, and every session ends](bugs/ingress/bug-397-damped-node-is-the-only-way.md) | mended |
| 398 | [nothing said that changes were missing while their keeper was down](bugs/bootstrap/bug-398-missing-is-silent-while-down.md) | mended |
| 399 | [a change of IGP cost said "No session is reset", and the upstream that then won was closed](bugs/previews/bug-399-diff-misses-new-winners.md) | mended |
| 400 | [a session that ended during a hand-over left no trace](bugs/maintenance/bug-400-drain-loses-ends.md) | mended |
| 401 | [when most nodes lose one IP version, not even its door moves, and all its sessions end](bugs/ingress/bug-401-trunk-without-ipv6-gets-no-remedy.md) | mended |
| 402 | [a command went to the local node, and not to the one that `--api` named](bugs/bootstrap/bug-402-tunnel-reaches-the-wrong-cluster.md) | mended |
| 403 | [a second operator's bare rollback undid the first one's](bugs/access/bug-403-other-account-undoes-a-rollback.md) | mended |
| 404 | [a rollback forgot its dry run once the history had dropped that version](bugs/upgrade/bug-404-dry-run-is-forgotten.md) | mended |
| 405 | [a flood of hidden routes kept End-of-RIB from prompt clients](bugs/restart/bug-405-hidden-flood-keeps-end-of-rib-away.md) | mended |
| 406 | [`events` left out those of a node that served and did not answer, without a word](bugs/answers/bug-406-events-omit-a-silent-node.md) | mended |
| 407 | [a slow reader got no Cease when `ttl_security` was tightened](bugs/sessions/bug-407-tighter-ttl-loses-the-cease.md) | mended |
| 408 | [a spare's disk captured a sound node that restarted](bugs/bootstrap/bug-408-spare-captures-a-restarted-node.md) | mended |
| 409 | [one disk with a lineage kept down a cluster whose disks had none](bugs/bootstrap/bug-409-way-back-and-old-disk-keep-all-down.md) | mended |
| 410 | [a feed of backup paths was closed when it had added about half of what was left](bugs/memory/bug-410-backup-feed-is-overcharged.md) | mended |
| 411 | [a spare that waited outside made a short pause end every session](bugs/bootstrap/bug-411-spare-ends-sessions-in-a-pause.md) | mended |
| 412 | [a sound node learns a stranger's record before the disks are counted](bugs/access/bug-412-sound-node-learns-a-strangers-record.md) | mended |
| 413 | [one foreign disk can still outrank several sound ones](bugs/bootstrap/bug-413-one-disk-still-outranks-several.md) | mended |
| 414 | [after a change of export rules, many clients in their first table were sent nothing for over 30 s](bugs/export/bug-414-reviews-freeze-slow-clients.md) | mended |
| 415 | [`events --follow` skipped events for a slow reader, without a word](bugs/answers/bug-415-slow-follower-misses-events.md) | mended |
| 416 | [a forged reset took the Cease from a peer that was disabled in a takeover](bugs/sessions/bug-416-far-reset-displaces-a-cease.md) | mended |
| 417 | [removed machines with old images passed a member over, and founded a rival](bugs/bootstrap/bug-417-old-images-pass-a-member-over.md) | mended |
| 418 | [`Missing` went with its keeper, and does not come if that one's disk is full](bugs/bootstrap/bug-418-missing-goes-with-its-keeper.md) | mended |
| 419 | [zones that are set while a node is drained pass the check, and `undrain` then has a feed closed](bugs/maintenance/bug-419-zones-set-while-a-node-is-away.md) | mended |
| 420 | [with a large table, export rules that kept changing kept End-of-RIB away again](bugs/export/bug-420-lost-reviews-starve-markers.md) | mended |
| 421 | [`events --follow` did not say that a node had fallen silent](bugs/answers/bug-421-follower-misses-a-silent-node.md) | mended |
| 422 | [a lone survivor said that a change was on a majority of the disks](bugs/bootstrap/bug-422-lone-survivor-claims-most-disks.md) | mended |
| 423 | [`peer clear` of a source has the next winner closed for memory, and names nobody](bugs/deciding/bug-423-clear-lets-heavy-paths-win.md) | mended |
| 424 | [a spare from a pair founded a rival with a removed node](bugs/bootstrap/bug-424-removed-node-joins-a-spare.md) | mended |
| 425 | [a first table did not wait for a change of import](bugs/export/bug-425-first-table-of-old-import.md) | mended |
| 426 | [the command of a `Missing` line was refused if it removed the keeper](bugs/bootstrap/bug-426-kept-file-bars-its-own-return.md) | mended |
| 427 | [sorting the `[[node]]` entries has idle feeds closed](bugs/memory/bug-427-reordered-nodes-close-idle-feeds.md) | mended |
| 428 | [with `ttl_security`, a peer that we had dialled and that reboots is refused until our hold timer runs out](bugs/sessions/bug-428-rebooted-peer-is-refused-under-gtsm.md) | mended |
| 429 | [`init` could not go on after writing a key](bugs/bootstrap/bug-429-init-cannot-go-on.md) | mended |
| 430 | [an error quoted a password that stood on the line after its key](bugs/access/bug-430-wrapped-password-in-an-error.md) | mended |
| 431 | [a rollback forgot its dry run just after an upgrade, and across a restore](bugs/upgrade/bug-431-dry-run-before-the-id-is-forgotten.md) | mended |
| 432 | [a file that removes one node and adds another in a new zone passes the memory check](bugs/memory/bug-432-swap-into-a-new-zone.md) | mended |
| 433 | [when the service address changes, a peer that has anything left to read gets no Cease](bugs/changes/bug-433-new-address-loses-the-cease.md) | **open in part** |
| 434 | [the only rack that gets the peers' packets can be drained, if no probe sees the others' fault](bugs/maintenance/bug-434-drain-to-racks-on-trial.md) | mended |
| 435 | [one change of export policy took nodes past their budget, if many slow clients waited for End-of-RIB](bugs/memory/bug-435-reviews-pass-the-budget.md) | mended |
| 436 | [after one change of both import and export, End-of-RIB lacked routes that the new rules allow](bugs/restart/bug-436-end-of-rib-follows-old-version.md) | mended |
| 437 | [an end marker does not wait for very many prefixes whose best paths are quarantined](bugs/containment/bug-437-marker-precedes-many-quarantined.md) | mended |
| 438 | [detoured sessions share 10 MB/s for each node, so tables are wrong long after 30 s](bugs/ingress/bug-438-detoured-clients-starve.md) | mended |
| 439 | [sessions end while a drained node is the only one that reaches the peers](bugs/maintenance/bug-439-drained-node-is-the-only-way.md) | mended; see 1541 and 1542 |
| 440 | [a link that loses some flows ends each session whose three copies are behind it](bugs/ingress/bug-440-standbys-share-a-lossy-trunk.md) | mended |
| 441 | [while the only IPv6 peer is silent, a failing node is not damped](bugs/ingress/bug-441-silent-peer-lifts-the-damping.md) | a [limit](checked-limits.md) |
| 442 | [a spare founded a rival with a new node that was started early](bugs/bootstrap/bug-442-early-node-and-spare-found-a-rival.md) | mended |
| 443 | [two new nodes that had been tried as a pair founded a rival](bugs/bootstrap/bug-443-tried-new-nodes-found-a-rival.md) | mended |
| 444 | [with many locations that send all paths, one prefix with many equal paths had every node taken out](bugs/deciding/bug-444-many-locations-take-nodes-out.md) | mended |
| 445 | [a flood of hidden routes takes nodes past their memory budget, beside many slow clients](bugs/memory/bug-445-hidden-flood-passes-the-budget.md) | mended |
| 446 | [while one of three nodes is drained, a door's trial ends at once, and one port's fault ends sessions](bugs/changes/bug-446-trial-ends-at-once-beside-a-drain.md) | mended |
| 447 | [two idle spares kept a cluster of two down](bugs/bootstrap/bug-447-idle-spares-keep-a-pair-down.md) | mended |
| 448 | [an old certificate that was put back for a moment lost the retired key](bugs/access/bug-448-reverted-certificate-loses-the-retired-key.md) | mended |
| 449 | [a dump to an appending descriptor emptied its file](bugs/compare/bug-449-failed-dump-empties-an-appended-file.md) | mended |
| 450 | [an error quoted a password whose key was commented out](bugs/access/bug-450-commented-key-shows-its-password.md) | mended |
| 451 | [a rollback forgets its dry run across a restore from a backup of version 1](bugs/upgrade/bug-451-first-backup-forgets-a-dry-run.md) | mended |
| 452 | [a node that is added to a zone in which no node works is not judged](bugs/memory/bug-452-added-node-in-an-idle-zone.md) | mended |
| 453 | [overlapping changes of export keep first tables away for as long as they come](bugs/export/bug-453-overlapping-changes-keep-first-tables-away.md) | mended |
| 454 | [adding nodes to a cluster that is nearly full can have idle feeds closed](bugs/memory/bug-454-growth-closes-idle-feeds.md) | mended |
| 455 | [two removed machines kept a cluster of two down](bugs/bootstrap/bug-455-two-removed-nodes-keep-a-pair-down.md) | mended |
| 456 | [under attack, restarts and changes of policy, bystanders are sent routes twice](bugs/export/bug-456-repeats-under-attack.md) | mended |
| 457 to 460 | [slow clients were sent repeats, and withdrawals of routes that they never had](bugs/memory/bug-457-needless-updates.md) | mended, up to a [limit](checked-limits.md) |
| 461 | [a VPN route with two labels became another route](bugs/families/bug-461-label-stacks.md) | mended |
| 462 | [a mapped next hop missed the costs and terms of its IPv4 address](bugs/igp/bug-462-mapped-next-hop.md) | mended |
| 463 | [a next hop that was not listed cost 0, and won](bugs/igp/bug-463-unlisted-next-hop.md) | mended |
| 464 | [an extended community was shown with a text that did not match it](bugs/families/bug-464-extended-community-text.md) | mended |
| 465 | [multicast and link-local prefixes were reflected](bugs/families/bug-465-multicast-prefixes.md) | mended |
| 466 | [by default eBGP peers get the service address as next hop](bugs/families/bug-466-ebgp-next-hop-self.md) | mended |
| 467 | [filters were accepted that did not do what they said](bugs/import/bug-467-misread-filters.md) | mended |
| 468 | [`explain` called a route best that was not sent, and a refused one not announced](bugs/answers/bug-468-explain-misleads.md) | mended |
| 469 | [one dead client made a sound cluster degraded](bugs/ingress/bug-469-dead-client-degrades-the-cluster.md) | mended |
| 471, 472 | [a node exited when its port's MAC changed, and never read its MTU again](bugs/ingress/bug-471-interface-changes.md) | mended |
| 470 | [two linked nodes of three each said that they lacked a majority](bugs/bootstrap/bug-470-linked-nodes-lack-a-majority.md) | mended |
| 473 | [UPDATEs were filled to 65,535 bytes, with no setting against it](bugs/families/bug-473-long-updates.md) | mended |
| 474 | [extended messages were offered, and then refused](bugs/restart/bug-474-offered-but-refused.md) | mended |
| 475 | [IP fragments were dropped](bugs/ingress/bug-475-fragments.md) | mended |
| 476 | [frames that a NIC had merged were lost](bugs/ingress/bug-476-merged-frames.md) | mended |
| 477 | [a death among 19,000 clients on one thread ends sessions](many-sessions.md) | open |
| 690 | [among over 5,000 peers, a few flows that one port drops are taken for dead peers](bugs/ingress/bug-690-one-flow-in-a-crowd.md) | a [limit](checked-limits.md) |
| 478 | [copies of the best path crowded out the backup](bugs/bootstrap/bug-478-copies-crowd-out-backup.md) | mended |
| 479 | [a peer with a Restart Time of 0 was refused as a collision](bugs/restart/bug-479-restart-time-zero.md) | mended |
| 480 | [under a hold time of 9 s, KEEPALIVEs come more often than once a second](bugs/sessions/bug-480-keepalives-too-often.md) | a [deviation](../docs/standards.md#deviations) |
| 481 | [disks of formats 1 and 3 are called corrupt](bugs/bootstrap/bug-481-old-disks-are-called-corrupt.md) | mended |
| 482 | [flaps that follow each other are each sent in full](merging-floods.md) | mended |
| 530 | [a peer that was down had no metric, and one flapper filled `events`](bugs/answers/bug-530-down-peers-are-invisible.md) | mended |
| 524 | [GoBGP ignored our withdrawal of a VPLS route](bugs/families/bug-524-vpls-withdrawal-lacks-its-block.md) | **open in part** |
| 504 | [a node's death takes room from a stalled client](bugs/memory/bug-504-death-sheds-a-stalled-client.md) | **open in part** |
| 483 | [many slow readers of large routes are closed at the least budget](bugs/export/bug-483-slow-readers-share-no-chunks.md) | mended |
| 545 | [slow readers were closed for the chunks that silent clients kept](bugs/memory/bug-545-silent-clients-pin-more-than-they-owe.md) | mended |
| 546 | [a new copy dropped the passes that a takeover added](bugs/export/bug-546-joiner-drops-a-members-passes.md) | mended |
| 540 | [IPv6 fragments were never reassembled](bugs/ingress/bug-540-ipv6-fragments-are-misread.md) | mended |
| 542 | [clients are behind for over 30 s after crowded routes have churned](bugs/sessions/bug-542-late-after-crowded-routes.md) | **open in part** |
| 541 | [`config diff` added the old IGP costs to AIGP](bugs/previews/bug-541-preview-keeps-old-costs-in-aigp.md) | mended |
| 495 | [a last copy that had skipped part of the log ended its sessions](bugs/health/bug-495-last-copy-replaces-its-table.md) | **open in part** |
| 496 | [a cached step repeated the withdrawal of a route that had moved](bugs/export/bug-496-cached-withdrawal-of-a-moved-route.md) | mended |
| 497 | [peers that grow get lagging bystanders shed and closed](bugs/sessions/bug-497-growers-get-bystanders-closed.md) | **open in part** |
| 570 | [a withdrawal overtook the route of a MAC that had moved](bugs/export/bug-570-withdrawal-overtakes-a-moved-mac.md) | mended |
| 555 | [`why`, listings, counts and `config diff` ignored a peer's filter](rt-constrain.md#the-operators-questions) | mended |
| 556 | [the hold timer ran while a rounded window kept the peer from sending](rt-constrain.md#the-full-load) | mended |
| 557 | [the full load of `services` misses some targets](vpn-load.md#the-result) | open |
| 558 | [`services-small` once ended in a panic. Its stall in `connect` was the lab's](rt-constrain.md#a-stall-and-a-panic) | open |
| 640 | [`upgrade check` could miss routes that differ](upgrade.md#found-by-going-over-and-back-in-other-tests) | mended |
| 686 | [a load on starved nodes can end sessions](bugs/health/bug-686-starved-load-ends-sessions.md) | open |
| 590 | [after an outage of the links to the peers, End-of-RIB came before the sources](outliving-the-cluster.md#an-outage-of-the-links-to-the-peers) | mended |
| 591 | [sessions that ended before the lease returned hid an outage](outliving-the-cluster.md#whom-to-wait-for) | mended |
| 610 | [a restart ended before the routes that a late PE's memberships drew](outside-check.md#rt-constrain-restarts-bfd-and-import) | mended |
| 611 | [an outage of ours was taken for the end of a peer's table](outside-check.md#rt-constrain-restarts-bfd-and-import) | mended |
| 612 | [turning long-lived restart off made dead routes fresh](outside-check.md#rt-constrain-restarts-bfd-and-import) | mended |
| 613 | [`import` dropped all that followed FRR's SRv6 block](bugs/import/bug-613-import-drops-what-follows-srv6.md) | mended |
| 614 | [an imported limit counted more routes, without a word](bugs/import/bug-614-imported-limit-counts-more.md) | mended |
| 615 | [NO_LLGR from import policy was ignored](outside-check.md#rt-constrain-restarts-bfd-and-import) | mended |
| 616 | [under `routed`, a node that hears late can fail live peers' BFD](bugs/bfd/bug-616-slow-rack-fails-bfd.md) | mended |
| 620 | [many floods of costly routes kept a bystander's changes waiting for a minute](bugs/flow/bug-620-many-costly-floods.md) | mended |
| 621 | [without a majority, `cluster stop` did not reset the members of a stream](bugs/maintenance/bug-621-stop-misses-members.md) | mended |
| 622 | [a node exited if one thread stalled while it copied the Loc-RIB](bugs/health/bug-622-starting-node-fills-a-mailbox.md) | mended |
| 630 | [End-of-RIB passed routes whose decisions were postponed](bugs/restart/bug-630-end-of-rib-passes-postponed-routes.md) | mended |
| 631 | [one peer's flood kept a restart from ending](bugs/restart/bug-631-flood-prolongs-a-restart.md) | mended |
| 670 | [hundreds of lagging clients took minutes to catch up](bugs/export/bug-670-lagging-crowd-is-encoded-alone.md) | mended |
| 680 | [groups that shared their first table were not sent our default route](bugs/export/bug-680-shared-first-table-lacks-default-route.md) | mended |
| 650 | [a BMP collector kept the routes of a stopped cluster](bugs/bmp/bug-650-stopped-cluster-tells-no-collector.md) | mended |
| 675 | [one large round made a busy cluster wait 160 ms for a dead node](bugs/health/bug-675-spike-disables-suspension.md) | mended |
| 676 | [a node that died while it joined was shown as `joining` until it restarted](bugs/health/bug-676-dead-node-shown-as-joining.md) | mended |
| 677 | [after a takeover, the busiest peer waited for its retransmission timer](bugs/flow/bug-677-busiest-source-waits-for-its-timer.md) | mended |
| 700 | [an overtaken `upgrade run` said that the old cluster still spoke](upgrade.md#found-by-an-independent-tester) | mended |
| 701 | [SIGTERM never ended the last nodes of a released cluster](upgrade.md#found-by-an-independent-tester) | mended |
| 702 | [a released cluster confirmed changes that reached no peer](upgrade.md#found-by-an-independent-tester) | mended |
| 715 | [clients behind a narrow link kept all floods stopped](bugs/memory/bug-715-narrow-links-stop-floods.md) | mended |
| 730 | [a flood on starved nodes can end bystanders' sessions](bugs/sessions/bug-730-flood-on-starved-nodes.md) | open |
| 740 | [a stop on a cut-off node reset clients that had just read on](bugs/sessions/bug-740-stop-resets-a-client-that-reads-on.md) | mended |
| 741 | [a node that is suspended for one cut loses its sessions to further cuts](bugs/health/bug-741-suspension-in-a-chain-of-cuts.md) | mended |
| 742 | [stalled clients were closed on a budget that carried them in 0.1](bugs/memory/bug-742-stalled-clients-take-more-memory.md) | mended |
| 743 | [200 peers behind a long import policy wait over 10 s for their ACKs](bugs/upgrade/bug-743-refused-noise-closes-windows.md) | mended |
| 770 | [healthy nodes lost their ingress addresses in joins across machines](bugs/ingress/bug-770-ingress-leaves-a-healthy-node.md) | **open** |
| 800 | [a restore or a rollback brought back ports on which no node listened](bugs/upgrade/bug-800-old-ports-come-back.md) | mended |
| 801 | [`config diff` said that an equal file may lack versions](bugs/changes/bug-801-equal-file-may-lack-versions.md) | mended |
| 802 | [`doctor` on a silent cluster claimed the speaking one's address](bugs/upgrade/bug-802-doctor-on-a-silent-cluster.md) | mended |
| 810 | [a restore believed an outdated file](bugs/changes/bug-810-restore-believes-an-outdated-file.md) | mended |
| 811 | [a node with a chance stall was taken out together with a faulty one](bugs/health/bug-811-chance-stall-goes-with-a-faulty-node.md) | mended |
| 812 | [a further cut takes the last copy, just after two nodes were taken out](bugs/health/bug-741-suspension-in-a-chain-of-cuts.md#bug-812-slower-cuts) | **open** |
| 830 | [the lab gave a node with five cores four threads, not six](carrier.md#what-a-trace-showed) | mended |
| 831 | [dozens of costly update groups hold input back in a burst](bugs/flow/bug-831-costly-groups-hold-input-back.md) | **open** |
| 832 | [comparing like update groups grows with their square](carrier.md#what-a-trace-showed) | [mended](slow-readers.md#figures) |
| 850 | [between sites, one late echo stops the log for over a second](bugs/flow/bug-850-far-log-stalls.md) | mended |
| 851 | [between sites, a route that is out of fallbacks stays frozen for seconds](bugs/flow/bug-851-parked-route-waits-for-seconds.md) | mended |
| 870 | [`import` dropped all that followed an unclosed comment](operators-check.md#files-as-people-save-them) | mended |
| 871 | [a byte order mark became part of a password](operators-check.md#files-as-people-save-them) | mended |
| 880 | [two programs with different heartbeats had one protocol version](last-check-of-0.2.md#after-the-pings-the-vpls-blocks-and-the-faster-searches) | mended |
| 881 | [a removal is still refused after a partition has healed](bugs/health/bug-881-backoff-passes-for-a-fault.md) | mended |
| 900 | [a minority answered a membership with routes that the majority had withdrawn](bugs/export/bug-900-minority-answers-a-membership.md) | mended |
| 901 | [clients that read at once get duplicates while others lag](bugs/export/bug-901-prompt-clients-get-duplicates.md) | mended |
| 902 | [single changes do not overtake a slow client's table](bugs/export/bug-902-changes-wait-for-a-slow-table.md) | mended |
| 903 | [a slow client lacks a prefix that has returned from another origin](bugs/export/bug-903-returned-prefix-is-missing.md) | mended, up to a [limit](checked-limits.md) |
| 904 | [clients lose their default route while `default_originate` is added](bugs/export/bug-904-gap-before-the-originated-default.md) | mended |
| 905 | [the originated default route goes back to its old next hop](bugs/export/bug-905-originated-default-steps-back.md) | mended |
| 906 | [a change of IGP cost took the ACCEPT_OWN preference from a VPN path](bugs/igp/bug-906-igp-change-forgets-accept-own.md) | mended |
| 907 | [AIGP 5000 beat AIGP 10](bugs/igp/bug-907-aigp-ignored-for-unlisted-next-hops.md) | mended |
| 908 | [a takeover forgot a PE's End-of-RIB for RT-constrain](bugs/export/bug-908-takeover-forgets-end-of-memberships.md) | mended |
| 909 | [one PE's hidden membership took another's away](bugs/export/bug-909-hidden-membership.md) | mended |
| 910 | [an SR policy from eBGP lost its path, and replaced a good one](bugs/families/bug-910-sr-policy-without-a-path.md) | mended |
| 911 | [a VPN route whose second label was under 48 could not be withdrawn](bugs/families/bug-911-ambiguous-stack-leaves-a-dead-route.md) | mended |
| 912 | [a label without its bottom-of-stack bit made a default route](bugs/families/bug-912-label-without-bottom-bit.md) | mended |
| 913 | [a route that moves to another PE is withdrawn from a slow client first](bugs/export/bug-913-moved-route-is-withdrawn-first.md) | **open in part** |
| 914 | [a first table holds up the changes of other families](bugs/export/bug-914-first-table-holds-up-other-families.md) | mended |
| 915 | [clients that keep reading are closed while a 6PE table churns](bugs/memory/bug-915-labelled-churn-closes-readers.md) | mended |
| 916 | [the withdrawal of an old VPLS block took the new one away](bugs/families/bug-916-old-vpls-block.md) | mended |
| 917 | [the bits after a prefix's length make another route](bugs/families/bug-917-spare-bits.md) | mended for flowspec; for EVPN a [limit](checked-limits.md) |
| 918 | [the originated default route lacks ONLY_TO_CUSTOMER](bugs/export/bug-918-originated-default-lacks-otc.md) | mended |
| 919 | [a router was sent a default route to itself](bugs/export/bug-919-default-points-at-its-receiver.md) | mended |
| 920 | [a membership that import rejects still brings routes](bugs/export/bug-920-rejected-membership-counts.md) | not a bug |
| 921 | [a VPN route refresh went unanswered in a session's first minute](bugs/export/bug-921-refresh-waits-for-memberships.md) | mended |
| 922 | [a restarted PE and Stratus each waited for the other's End-of-RIB](bugs/restart/bug-922-restarted-pe-waits-a-minute.md) | mended |
| 923 | [a PE on IPv6 was sent memberships with an IPv4 next hop](bugs/export/bug-923-membership-next-hop.md) | mended |
| 924 | [`accept_own` sent nothing back to a non-client, and nobody said so](bugs/families/bug-924-accept-own-for-non-clients.md) | mended |
| 925 | [a reset right behind the KEEPALIVE dropped stale routes](bugs/restart/bug-925-quick-second-reset-drops-stale-routes.md) | mended |
| 926 | [a quick restart of the cluster failed a live peer's BFD](bugs/bfd/bug-926-quick-cluster-restart-fails-bfd.md) | mended |
| 927 | [a growing table counted as complete](bugs/restart/bug-927-growing-table-counts-as-complete.md) | mended |
| 928 | [an outage beyond the gateway ended kept routes](bugs/restart/bug-928-outage-beyond-the-gateway-ends-kept-routes.md) | mended |
| 929 | [a short outage of the links deferred nothing](bugs/restart/bug-929-short-link-outage-defers-nothing.md) | mended |
| 930 | [End-of-RIB came before the ROAs](bugs/rpki/bug-930-end-of-rib-comes-before-the-roas.md) | mended |
| 931 | [End-of-RIB came before the costs had all producers' tables](bugs/igp/bug-931-end-of-rib-before-the-igp-is-whole.md) | mended |
| 932 | [`upgrade force` ended kept routes](bugs/restart/bug-932-force-ends-kept-routes.md) | mended |
| 933 | [a brief return cut the long-lived stale time](bugs/restart/bug-933-brief-return-cuts-the-stale-time.md) | mended |
| 934 | [one lossy node switched BFD off](bugs/bfd/bug-934-lossy-bystander-switches-bfd-off.md) | mended |
| 935 | [a dead gateway switched BFD off](bugs/bfd/bug-935-dead-gateway-switches-bfd-off.md) | mended |
| 936 | [two clusters that restarted together left a gap](bugs/upgrade/bug-936-two-clusters-restart-with-a-gap.md) | mended |
| 937 | [an absent peer froze graceful clients](bugs/restart/bug-937-absent-peer-freezes-graceful-clients.md) | mended |
| 938 | [an old disk deferred all tables](bugs/restart/bug-938-old-disk-defers-all-tables.md) | mended |
| 939 | [a churning feed held the deferral](bugs/restart/bug-939-churning-feed-holds-the-deferral.md) | mended |
| 940 | [a rolling restart renewed the deferral](bugs/restart/bug-940-rolling-restart-renews-the-deferral.md) | mended |
| 941 | [a stale mark from import policy hid the backup](bugs/import/bug-941-imported-stale-mark-hides-the-backup.md) | mended |
| 942 | [disabled BFD still ended sessions](bugs/bfd/bug-942-disabled-bfd-still-ends-sessions.md) | mended |
| 943 | [a slow peer was told Down on its return](bugs/bfd/bug-943-slow-bfd-is-told-down-on-return.md) | mended |
| 944 | [withdrawn NO_LLGR routes still counted](bugs/restart/bug-944-withdrawn-no-llgr-routes-count.md) | mended |
| 945 | [AdminDown without our discriminator closed the session](bugs/bfd/bug-945-admin-down-without-discriminator.md) | mended |
| 946 | [the advised stop ended graceful restart](bugs/restart/bug-946-advised-stop-ends-graceful-restart.md) | mended |
| 947 | [a move made a restart a collision](bugs/restart/bug-947-move-makes-a-restart-a-collision.md) | mended |
| 948 | [the manual promised too much of an early BoRR](bugs/export/bug-948-early-refresh-keeps-omitted-routes.md) | mended |
| 949 | [FRR dropped EVPN routes in a restart](bugs/restart/bug-949-frr-drops-evpn-in-a-cluster-restart.md) | mended |
| 950 | [a dead designated router stayed the root](bugs/igp/bug-950-dead-root.md) | mended |
| 951 | [a busy IGP withdrew the routes of living PEs](bugs/igp/bug-951-torn-topology.md) | mended |
| 952 | [a change of import policy published half a topology](bugs/igp/bug-952-import-change-learns-half-an-igp.md) | mended |
| 953 | [a border router that redistributed the root's loopback became the root](bugs/igp/bug-953-another-advertiser-becomes-the-root.md) | mended |
| 954 | [a new location was first sent the best paths of no costs](bugs/igp/bug-954-new-location-sends-wrong-exits.md) | mended |
| 955 | [a prefix advertised as unreachable revived a dead PE](bugs/answers/bug-955-unreachable-prefix.md) | mended |
| 956 | [one node's broken path to the cache let invalid routes in](bugs/rpki/bug-956-cut-off-fetcher.md) | mended |
| 957 | [a longer `rpki.expire` did not keep the ROAs](bugs/rpki/bug-957-expire-changed-in-an-outage.md) | mended |
| 958 | [a Serial Notify that crossed a query failed a sound cache](bugs/rpki/bug-958-serial-notify-fails-a-cache.md) | mended |
| 959 | [one peer's long routes restarted each BMP speaker in turn](bugs/bmp/bug-959-long-routes-restart-bmp-speakers.md) | mended |
| 960 | [one router's death on broadcast links froze the costs](bugs/igp/bug-960-pseudonodes-counted-as-routers.md) | mended |
| 961 | [a failover froze the costs for as long as the IGP was busy](bugs/igp/bug-961-failover-freezes-the-igp.md) | mended |
| 962 | [two producers that disagreed made best paths flap for ever](bugs/igp/bug-962-disagreeing-producers.md) | mended |
| 963 | [a link without a metric cost nothing](bugs/igp/bug-963-link-without-a-metric.md) | mended |
| 964 | [a cold start without a cache sent invalid routes](bugs/rpki/bug-964-cold-start-without-a-cache.md) | mended |
| 965 | [the five minutes of doubt began again at a failover](bugs/igp/bug-965-failover-restarts-the-igp-doubt.md) | mended |
| 966 | [a shared BGP-LS attribute took the computing node past its budget](bugs/igp/bug-966-link-state-attribute-passes-the-budget.md) | mended |
| 967 | [slow collectors took half of the speaker's budget](bugs/bmp/bug-967-bmp-queue-passes-its-share.md) | mended |
| 968 | [one new ROA silenced BMP for over 32 s](bugs/bmp/bug-968-one-roa-silences-bmp.md) | mended |
| 969 | [pre-policy routes had a well-known attribute 255](bugs/bmp/bug-969-bmp-sends-a-private-attribute.md) | mended |
| 970 | [a collector got nothing while only the speaker's packets were lost](bugs/bmp/bug-970-cut-off-bmp-speaker.md) | mended |
| 971 | [a reset hid a graceful peer's NOTIFICATION from BMP](bugs/sessions/bug-971-reset-hides-the-notification.md) | mended |
| 972 | [a moved BMP connection often had no Termination](bugs/bmp/bug-972-moved-bmp-connection-lacks-termination.md) | mended |
| 973 | [the manual misdescribed BMP's retries](bugs/bmp/bug-973-bmp-retries.md) | mended |
| 974 | [the backup of an `up` node lacked a confirmed change](bugs/bootstrap/bug-974-backup-of-an-up-node-is-stale.md) | mended |
| 975 | [nodes that were no voters kept a second cluster, which undid a confirmed change](bugs/changes/bug-975-nodes-without-a-vote-undo-a-change.md) | mended |
| 976 | [the restart of a node that was no voter ended every session](bugs/bootstrap/bug-976-node-without-a-vote-stops-the-cluster.md) | mended |
| 977 | [a rollback that was not saved exited with 0](bugs/changes/bug-977-unsaved-rollback-succeeds.md) | mended |
| 978 | [a file with two `id` lines started the old cluster](bugs/bootstrap/bug-978-second-id-line-revives-the-old-cluster.md) | mended |
| 979 | [a recovery on a node that had missed a growth lost confirmed changes](bugs/bootstrap/bug-979-recovery-from-before-a-growth.md) | mended |
| 980 | [a recovery went ahead beside nodes that answered on their second addresses](bugs/bootstrap/bug-980-recovery-ignores-the-second-address.md) | mended |
| 981 | [a long list before the first heading turned a recovery's check off](bugs/bootstrap/bug-981-long-list-turns-the-check-off.md) | mended |
| 982 | [pinned gateways barred a recovery, a restore and a removal](bugs/bootstrap/bug-982-pinned-gateways-bar-a-recovery.md) | mended |
| 983 | [a cluster served by an expired trial after a loss of power](bugs/upgrade/bug-983-expired-trial-serves.md) | mended |
| 984 | [a removed node kept its rights on an open upgrade connection](bugs/access/bug-984-removed-node-reads-new-passwords.md) | mended |
| 985 | [a cluster told its id to nodes that it did not have](bugs/access/bug-985-removed-node-learns-the-new-id.md) | mended |
| 986 | [an interrupted `upgrade check` took the serving nodes past their budget](bugs/upgrade/bug-986-interrupted-check-grows-nodes.md) | mended |
| 987 | [a restore onto other machines kept the old gateways](bugs/bootstrap/bug-987-restore-keeps-the-old-gateways.md) | mended |
| 988 | [a foreign disk with a small budget hid the id in a long file](bugs/bootstrap/bug-988-foreign-disk-hides-the-id.md) | mended |
| 989 | [a mistake elsewhere in the file cost a node its second address](bugs/bootstrap/bug-989-mistake-drops-the-second-path.md) | mended |
| 990 | [sessions moved to a cluster without ROAs](bugs/upgrade/bug-990-hand-over-without-roas.md) | mended |
| 991 | [going back revived the IGP costs of the first hand-over](bugs/upgrade/bug-991-going-back-revives-old-igp-costs.md) | mended |
| 992 | [sessions moved to machines whose ports dropped packets from the service address](bugs/upgrade/bug-992-hand-over-to-a-dead-data-path.md) | mended |
| 993 | [a cluster that was created without `--shadow` took a serving cluster's address](bugs/upgrade/bug-993-forgotten-shadow.md) | mended, up to a [limit](checked-limits.md) |
| 994 | [slow disks stretched a hand-over's pause to 20 s](bugs/bootstrap/bug-994-slow-disks-outlast-the-pause.md) | mended |
| 995 | [the new cluster waited 5 s for one frozen node of the old](bugs/health/bug-995-lost-machine-delays-the-takeover.md) | mended |
| 996 | [the new cluster closed slow clients just after a hand-over](bugs/memory/bug-996-backlog-gets-slow-clients-closed.md) | mended |
| 997 | [the backup of a released cluster was restored as a silent cluster](bugs/bootstrap/bug-997-restore-is-silent.md) | mended |
| 998 | [a released cluster confirmed a `peer disable`](bugs/upgrade/bug-998-released-cluster-confirms-a-disable.md) | mended |
| 999 | [a hand-over made the shadow's unconfirmed change permanent](bugs/upgrade/bug-999-hand-over-confirms-a-trial.md) | mended |
| 1000 | [`--if-revision` was no exact compare-and-swap](bugs/changes/bug-1000-if-revision-is-not-exact.md) | mended |
| 1001 | [a rollback gave a stopped node its old address back](bugs/changes/bug-1001-rollback-moves-a-stopped-node-back.md) | mended |
| 1002 | [one full disk after a restore was called a majority](bugs/changes/bug-1002-one-full-disk-after-a-restore.md) | mended |
| 1003 | [`dump mrt /dev/stderr 2>>archive` replaced the archive](bugs/compare/bug-1003-dump-replaces-an-appended-file.md) | mended |
| 1004 | [`config check` quoted a password from a list](bugs/access/bug-1004-bracket-shows-a-password.md) | mended |
| 1005 | [the audit trail had another cluster's commands, and lacked one of its own](bugs/answers/bug-1005-audit-is-not-the-clusters.md) | mended |
| 1006 | [`stratus upgrade` was in no audit trail](bugs/upgrade/bug-1006-upgrade-is-not-audited.md) | mended |
| 1007 | [`init` made a certificate that no node accepts](bugs/access/bug-1007-init-signs-with-a-key-that-does-not-fit.md) | mended |
| 1008 | [the manual's change of tokens left a node without any](bugs/access/bug-1008-new-tokens-on-a-node.md) | mended |
| 1009 | [a node's own address was accepted as an ingress address](bugs/ingress/bug-1009-ingress-address-of-a-node.md) | mended |
| 1010 | [a released cluster listed its last version under the next number](bugs/upgrade/bug-1010-released-cluster-misnumbers-its-history.md) | mended |
| 1011 | [`cluster recover` and `cluster create` did not say where they had kept the old state](bugs/bootstrap/bug-1011-recovery-does-not-name-the-kept-state.md) | mended |
| 1012 | [previews and searches took long-lived stale routes for fresh ones](bugs/previews/bug-1012-loss-guard-counts-on-stale-routes.md) | mended |
| 1013 | [a new `ttl_security` ended a session by its BFD, unannounced](bugs/bfd/bug-1013-ttl-security-ends-a-session-by-bfd.md) | mended |
| 1014 | [a change that cut peers off was not previewed](bugs/previews/bug-1014-lost-gateway-passes-the-loss-guard.md) | mended |
| 1015 | [the loss guard excused whatever an ADD-PATH peer lost beside its own best path](bugs/previews/bug-1015-add-path-peer-passes-the-loss-guard.md) | mended |
| 1016 | [the preview kept the capabilities of a session that the change resets](bugs/previews/bug-1016-narrower-add-path-passes-the-loss-guard.md) | mended |
| 1017 | [a term on RPKI was previewed without ROAs](bugs/previews/bug-1017-new-rpki-passes-the-loss-guard.md) | mended |
| 1018 | [the stale routes of a peer that a change resets were not counted as lost](bugs/previews/bug-1018-reset-of-an-absent-peer-passes-the-loss-guard.md) | mended |
| 1019 | [the loss guard let a peer lose all its routes if they were few](bugs/previews/bug-1019-default-only-client-passes-the-loss-guard.md) | mended |
| 1020 | [`--force` turned the loss guard off](bugs/previews/bug-1020-force-for-a-fresh-file-skips-the-loss-guard.md) | mended |
| 1021 | [a change of import policy closed peers that `diff` had not named](bugs/export/bug-1021-import-passes-a-shared-limit.md) | mended |
| 1022 | [the preview kept a filter of route targets that the change removes](bugs/previews/bug-1022-diff-keeps-a-removed-rt-filter.md) | mended |
| 1023 | [the preview ignored a change of `igp.routers`](bugs/previews/bug-1023-diff-ignores-a-change-of-routers.md) | mended |
| 1024 | [`diff` put a total loss on one line with a small one](bugs/previews/bug-1024-diff-hides-a-total-loss-in-a-shared-line.md) | mended |
| 1025 | [a membership could not be looked up as it is printed](bugs/answers/bug-1025-membership-cannot-be-looked-up.md) | mended |
| 1026 | [a peer whose memberships are awaited is said to lag](bugs/answers/bug-1026-prompt-peer-is-said-to-lag.md) | mended |
| 1027 | [`show policy` counted for a group's last peer alone](bugs/answers/bug-1027-show-policy-counts-the-last-peer.md) | mended |
| 1028 | [`show policy` counted paths that nobody is offered](bugs/answers/bug-1028-show-policy-counts-paths-that-nobody-is-offered.md) | mended |
| 1029 | [`show route --to` lists AIGP for an eBGP peer](bugs/igp/bug-1029-aigp-is-listed-for-ebgp.md) | mended |
| 1030 | [flaps were forgotten after rolling restarts](bugs/answers/bug-1030-flaps-are-forgotten.md) | mended |
| 1031 | [faulty UPDATEs vanished in a move](bugs/answers/bug-1031-faulty-updates-vanish-in-a-move.md) | mended |
| 1032 | [a disabled peer lost its group and description](bugs/changes/bug-1032-disabled-peer-loses-its-name.md) | mended |
| 1033 | [an address with `--rd` or `--family` gave every covering prefix](bugs/families/bug-1033-no-longest-match-with-a-family.md) | mended |
| 1034 | [`events` left out sessions without a word](bugs/answers/bug-1034-events-omit-sessions.md) | mended |
| 1035 | [the originated default route was in every RPKI state](bugs/rpki/bug-1035-own-default-in-every-rpki-state.md) | mended |
| 1036 | [`doctor` passed a kernel that forwards IPv6](bugs/answers/bug-1036-doctor-misses-ipv6-forwarding.md) | mended |
| 1037 | [the manual's command for a peer's memberships listed none](bugs/answers/bug-1037-manual-lists-no-memberships.md) | mended |
| 1038 | [`import` printed the secret of a key chain](bugs/import/bug-1038-import-prints-a-key-string.md) | mended |
| 1039 | [a variable of `+10` without quotes set the value](bugs/families/bug-1039-bare-plus-in-a-variable-sets-the-value.md) | mended |
| 1040 | [a set's file lost the first of two lists of one name](bugs/changes/bug-1040-set-file-drops-a-list-of-the-same-name.md) | mended |
| 1041 | [`import` bound BIRD's `&&` before `||`](bugs/import/bug-1041-imported-bird-filter-binds-and-before-or.md) | mended |
| 1042 | [an expanded list of large communities became a standard one](bugs/import/bug-1042-imported-large-list-becomes-a-standard-one.md) | mended |
| 1043 | [`import` dropped FRR's handling of BLACKHOLE and GRACEFUL_SHUTDOWN](bugs/import/bug-1043-imported-frr-leaks-blackhole-routes.md) | mended |
| 1044 | [an imported peer inherited its neighbours' limit](bugs/import/bug-1044-imported-peer-inherits-anothers-limit.md) | mended |
| 1045 | [a limit at which Junos only warns ended the session](bugs/import/bug-1045-imported-junos-warning-ends-the-session.md) | mended |
| 1046 | [Junos's route filters of one prefix changed their order](bugs/import/bug-1046-imported-junos-route-filters-change-order.md) | mended |
| 1047 | [an imported flowspec controller was rejected](bugs/import/bug-1047-imported-flowspec-peer-is-rejected.md) | mended |
| 1048 | [an imported community list stripped NO_EXPORT](bugs/import/bug-1048-imported-comm-list-strips-no-export.md) | mended |
| 1049 | [BIRD's `net.type` missed labelled routes](bugs/import/bug-1049-imported-net-type-misses-labelled-routes.md) | mended |
| 1050 | [BIRD's test of a single prefix matched VPN routes](bugs/import/bug-1050-imported-bird-filter-drops-vpn-defaults.md) | mended |
| 1051 | [an assignment in a BIRD function was dropped](bugs/import/bug-1051-imported-bird-variable-loses-its-assignments.md) | mended |
| 1052 | [a next hop for VPN routes was imported, and ignored](bugs/import/bug-1052-imported-next-hop-skips-vpn-routes.md) | mended |
| 1053 | [an imported outbound map saw private AS numbers and the MED](bugs/import/bug-1053-imported-export-map-sees-private-ases-and-meds.md) | mended |
| 1054 | [one BIRD session's cluster id became everyone's](bugs/import/bug-1054-imported-cluster-id-spreads-to-all.md) | mended |
| 1055 | [imported ADD-PATH ignored its family](bugs/import/bug-1055-imported-add-paths-ignores-its-channel.md) | mended |
| 1056 | [an imported map that tags and then denies let routes out](bugs/import/bug-1056-imported-tag-then-deny-lets-routes-out.md) | mended |
| 1057 | [an imported BIRD filter took a missing MED for 0](bugs/import/bug-1057-imported-bird-filter-takes-no-med-for-0.md) | mended |
| 1058 | [imported path masks missed AS_SETs](bugs/import/bug-1058-imported-path-mask-misses-as-sets.md) | mended |
| 1059 | [a repeated `match` of FRR's was joined with the first](bugs/import/bug-1059-imported-repeated-match-needs-both.md) | mended |
| 1060 | [entries that match nothing on FRR dropped routes](bugs/import/bug-1060-imported-dead-frr-entries-come-alive.md) | mended |
| 1061 | [the name of a BIRD constant became the password](bugs/import/bug-1061-import-takes-a-name-for-the-password.md) | mended |
| 1062 | [`compare --to` skipped every prefix in which the client's own path wins](bugs/compare/bug-1062-compare-skips-the-clients-own-prefixes.md) | mended |
| 1063 | [`compare --with` let the other's hold timer expire](bugs/compare/bug-1063-compare-lets-its-hold-timer-expire.md) | mended |
| 1064 | [`compare --mrt` misread a list that BIRD had emptied](bugs/compare/bug-1064-compare-misreads-an-emptied-list.md) | mended |
| 1065 | [`compare --mrt` left extended communities out, and did not say so](bugs/compare/bug-1065-compare-is-blind-to-stripped-targets.md) | mended |
| 1066 | [`compare` was blind to AIGP and CLUSTER_LIST](bugs/compare/bug-1066-compare-is-blind-to-aigp.md) | mended |
| 1067 | [`compare --mrt` blamed policy for a family that the dump lacked](bugs/compare/bug-1067-compare-blames-birds-policy-for-ipv6.md) | mended |
| 1068 | [`compare` minded the order of an AS_SET](bugs/compare/bug-1068-compare-minds-the-order-of-a-set.md) | mended |
| 1069 | [PEs with many memberships hung every node in turn](bugs/export/bug-1069-large-filters-change-together.md) | mended |
| 1070 | [routes with 64 targets delay other PEs' new memberships](bugs/export/bug-1070-many-targets-make-memberships-late.md) | mended |
| 1071 | [one flowspec rule reset FRR clients every two seconds](bugs/families/bug-1071-path-ids-in-flowspec.md) | mended |
| 1072 | [a valid flowspec rule reset FRR](bugs/families/bug-1072-valid-flowspec-rule-resets-frr.md) | **open** |
| 1073 | [a reflected default membership crashed GoBGP](bugs/families/bug-1073-reflected-default-ends-gobgp.md) | **open** |
| 1074 | [a peer in a node's subnet followed a redirect to that node](bugs/ingress/bug-1074-peer-in-the-rack-follows-a-redirect.md) | mended |
| 1075 | [a rolling restart outran the fabric](bugs/maintenance/bug-1075-rolling-restart-outruns-the-fabric.md) | mended |
| 1076 | [a signed peer without a hold timer could never return](bugs/sessions/bug-1076-signed-peer-without-hold-timer-never-returns.md) | mended |
| 1077 | [an interface that was deleted and created again ended the node](bugs/ingress/bug-1077-interface-made-anew.md) | mended |
| 1078 | [long keys of withdrawn routes take every node past its budget](bugs/memory/bug-1078-withdrawn-long-keys.md) | mended |
| 1079 | [some hung threads are noticed late](bugs/health/bug-1079-hung-thread-is-noticed-late.md) | **open** |
| 1080 | [a first path that failed in one direction lost a node](bugs/health/bug-1080-first-path-blocked-outbound.md) | mended |
| 1081 | [beside slow clients, a restarted node takes minutes to rejoin](bugs/export/bug-1081-slow-rejoin-beside-slow-clients.md) | mended |
| 1100 | [new memberships keep End-of-RIB away](bugs/restart/bug-1100-memberships-keep-end-of-rib-away.md) | mended |
| 1101 | [a change of AIGP repeats routes on eBGP](bugs/igp/bug-1101-aigp-change-repeats-routes.md) | mended |
| 1102 | [a fifth filter of route targets waits for the whole first table](bugs/export/bug-1102-fifth-filter-waits.md) | mended |
| 1103 | [discarded communities kept a dead route best](bugs/families/bug-1103-discarded-communities-keep-a-dead-route-best.md) | mended |
| 1104 | [a deferral froze a surviving session](bugs/restart/bug-1104-deferral-freezes-a-surviving-session.md) | mended |
| 1110 | [a feed that was withdrawn on a live session froze half a topology](bugs/igp/bug-1110-withdrawn-feed-freezes-half-an-igp.md) | mended |
| 1111 | [new ROAs had no effect for 32 s after an outage](bugs/rpki/bug-1111-outage-puts-new-roas-off.md) | mended |
| 1112 | [ROAs expired before the backup cache was tried](bugs/rpki/bug-1112-roas-expire-beside-a-working-cache.md) | mended |
| 1113 | [a collector lost the routes of a peer that returned without ADD-PATH](bugs/bmp/bug-1113-bmp-loses-routes-when-path-ids-go.md) | mended |
| 1114 | [long-lived stale BGP-LS routes kept a dead PE in use](bugs/igp/bug-1114-stale-topology-keeps-a-dead-pe.md) | mended |
| 1115 | [an idle collector that rebooted still counted as up](bugs/bmp/bug-1115-rebooted-collector.md) | mended |
| 1116 | [an early Cease dropped stale routes](bugs/restart/bug-1116-early-cease-drops-stale-routes.md) | mended |
| 1117 | [producers that ended in turn left half an IGP](bugs/igp/bug-1117-feeds-that-end-in-turn.md) | mended |
| 1118 | [the cluster's own outage counted as a producer's quiet](bugs/igp/bug-1118-outage-passes-for-a-whole-igp.md) | mended |
| 1119 | [a reconnection forgot that BFD was up](bugs/bfd/bug-1119-reconnection-forgets-that-bfd-was-up.md) | mended |
| 1120 | [a loss of power forgot a new source](bugs/restart/bug-1120-power-loss-forgets-a-new-source.md) | **open in part** |
| 1121 | [a restore on spare machines went ahead beside the running cluster](bugs/bootstrap/bug-1121-restore-elsewhere-ignores-the-running-cluster.md) | mended |
| 1122 | [a mistake outside `[cluster]` kept a cluster of one down](bugs/bootstrap/bug-1122-mistake-hides-the-cluster-table.md) | mended |
| 1123 | [a clock at 1970 kept the cluster from forming](bugs/bootstrap/bug-1123-clock-at-1970.md) | mended |
| 1124 | [a recovery that failed left its node unable to save](bugs/bootstrap/bug-1124-failed-recovery-bars-saving.md) | mended |
| 1125 | [a loss of power undid `init` and `dump mrt`](bugs/compare/bug-1125-power-loss-undoes-init-and-dump.md) | mended |
| 1126 | [a node that was waiting to stop broke a hand-over](bugs/upgrade/bug-1126-waiting-sigterm-breaks-the-hand-over.md) | mended |
| 1127 | [neither cluster spoke after the first path failed at the commit](bugs/upgrade/bug-1127-hand-over-ignores-the-second-path.md) | mended |
| 1128 | [all machines were replaced by ones that could not save](bugs/bootstrap/bug-1128-replaced-machines-never-save.md) | mended |
| 1130 | [a panic in reading the topology ended each node in turn](bugs/igp/bug-1130-outside-thread-had-no-guard.md) | mended |
| 1140 | [a returning node was `up` before it had saved what it missed](bugs/bootstrap/bug-1140-returning-node-is-up-before-it-has-saved.md) | mended |
| 1141 | [a mistyped BGP cluster id stopped a node](bugs/bootstrap/bug-1141-mistyped-cluster-id-stops-a-node.md) | mended |
| 1142 | [empty files revived the old cluster after a restore](bugs/bootstrap/bug-1142-blank-file-revives-the-old-cluster.md) | mended |
| 1144 | [a hand-over under a flood did not catch up in time](bugs/upgrade/bug-1144-hand-over-under-a-flood.md) | mended |
| 1150 | [a cut trunk failed BFD on the segment](bugs/bfd/bug-1150-trunk-cut-fails-bfd-on-the-segment.md) | mended |
| 1151 | [a restarting router was told not to wait](bugs/restart/bug-1151-restarting-router-is-told-not-to-wait.md) | mended |
| 1152 | [enabling BFD again ended a session](bugs/bfd/bug-1152-bfd-enabled-again-ends-a-session.md) | mended |
| 1153 | [a dead neighbour kept a refresh and End-of-RIB away](bugs/export/bug-1153-dead-neighbour-keeps-a-refresh-away.md) | mended |
| 1154 | [a bystander used up the deferral](bugs/restart/bug-1154-bystander-uses-up-the-deferral.md) | mended |
| 1155 | [a hand-over forgot who was cut off](bugs/upgrade/bug-1155-hand-over-forgets-who-was-cut-off.md) | mended |
| 1156 | [disabled BFD expired at the peer](bugs/bfd/bug-1156-disabled-bfd-expires-at-the-peer.md) | mended |
| 1157 | [a young FRR lost its kept routes](bugs/restart/bug-1157-young-frr-loses-its-kept-routes.md) | mended |
| 1160 | [a link that came up moved the root to the other site](bugs/igp/bug-1160-rising-link-kills-the-root.md) | mended |
| 1161 | [a withdrawn feed revived an old topology](bugs/igp/bug-1161-withdrawn-feed-revives-an-old-igp.md) | mended |
| 1162 | [refreshing a stale topology withdrew living PEs](bugs/igp/bug-1162-refreshed-stale-topology.md) | mended |
| 1163 | [a spare producer held End-of-RIB back](bugs/igp/bug-1163-spare-producer-holds-end-of-rib-back.md) | mended |
| 1164 | [a producer's graceful restart revived a dead PE](bugs/igp/bug-1164-ended-producer-revives-a-dead-pe.md) | mended |
| 1165 | [the doubt ran out while there was no feed](bugs/igp/bug-1165-doubt-runs-out-without-a-feed.md) | mended |
| 1170 | [`compare --to` took another's path for the client's own](bugs/compare/bug-1170-compare-takes-anothers-path-for-the-clients.md) | mended |
| 1171 | [a change of `rpki.caches` passed the loss guard](bugs/previews/bug-1171-mended-cache-passes-the-loss-guard.md) | mended |
| 1172 | [`import` dropped a client's flowspec validation without a line](bugs/import/bug-1172-imported-client-loses-its-flowspec-validation.md) | mended |
| 1173 | [an imported `filter-list` rejected everything, and the file was not barred](bugs/import/bug-1173-imported-filter-list-rejects-everything.md) | mended |
| 1174 | [`compare --mrt` succeeded if the old reflector rejected a whole family](bugs/compare/bug-1174-compare-agrees-with-an-empty-table.md) | mended |
| 1175 | [the preview ranked memberships unlike export](bugs/previews/bug-1175-hidden-membership-passes-the-loss-guard.md) | mended |
| 1180 | [a burst of changes waits for a slow client's whole first table](bugs/export/bug-1180-burst-waits-for-a-slow-table.md) | mended |
| 1181 | [a hand-over strands a default route](bugs/upgrade/bug-1181-hand-over-strands-a-default-route.md) | mended |
| 1182 | [a default route that is not sent is listed as sent](bugs/answers/bug-1182-unsent-default-is-listed.md) | mended |
| 1183 | [`memberships_at_random.py` can fail by itself](bugs/upgrade/bug-1183-memberships-case-fails-by-itself.md) | mended |
| 1184 | [returned labelled routes are withdrawn from a slow client](bugs/export/bug-1184-returned-labelled-routes.md) | mended |
| 1190 | [an UPDATE that was treated as a withdrawal removed nothing if its label was new](bugs/families/bug-1190-malformed-update-leaves-the-old-label.md) | mended |
| 1191 | [a PE whose first new connection broke was sent End-of-RIB for an empty VPN table](bugs/restart/bug-1191-second-restart-gets-an-empty-table.md) | mended |
| 1192 | [BIRD's stack of two labels became a prefix that nobody had announced](bugs/families/bug-1192-birds-stack-makes-a-phantom.md) | mended |
| 1193 | [a withdrawal that repeated a stack removed a second route](bugs/families/bug-1193-repeated-stack-withdraws-two.md) | mended |
| 1194 | [GoBGP's flowspec rule with an offset was changed](bugs/families/bug-1194-rule-with-an-offset.md) | mended |
| 1195 | [a hand-over from 0.2.0 withdrew a route that had spare bits set](bugs/upgrade/bug-1195-upgrade-withdraws-a-respelt-route.md) | mended |
| 1196 | [the withdrawal of a newer VPLS block takes the older away](bugs/families/bug-1196-newer-vpls-block.md) | **open** |
| 1200 | [a restore took an outdated pin from the file](bugs/bootstrap/bug-1200-restore-takes-an-outdated-pin.md) | mended |
| 1201 | [sessions moved to a cluster that had lost its RPKI cache](bugs/upgrade/bug-1201-hand-over-revives-old-roas.md) | mended |
| 1202 | [a node's own `interface` barred the hand-over](bugs/upgrade/bug-1202-own-interface-bars-the-hand-over.md) | mended |
| 1203 | [a switch's "land" filter barred the hand-over](bugs/upgrade/bug-1203-land-filter-bars-the-hand-over.md) | mended |
| 1204 | [a rollback kept a mistyped address](bugs/changes/bug-1204-rollback-keeps-a-mistyped-address.md) | mended |
| 1205 | [a node that was off during a downgrade took the record for forged](bugs/bootstrap/bug-1205-downgrade-drops-the-secrets.md) | mended |
| 1206 | [a stray line under `[cluster]` kept a cluster of one down](bugs/bootstrap/bug-1206-stray-line-under-cluster.md) | mended |
| 1207 | [the cases `rival_stops` could not set up their split brain](bugs/bootstrap/bug-1207-rival-stops-cannot-run.md) | mended |
| 1210 | [inherited BFD closed a returning peer](bugs/bfd/bug-1210-inherited-bfd-closes-a-returning-peer.md) | mended |
| 1211 | [a reset still hid a Cease from the operator](bugs/sessions/bug-1211-reset-still-hides-a-notification.md) | mended |
| 1212 | [two closes passed for an outage](bugs/restart/bug-1212-two-closes-pass-for-an-outage.md) | mended |
| 1220 | [one family's churn keeps another's burst behind a slow first table](bugs/export/bug-1220-churn-keeps-a-burst-behind.md) | mended |
| 1221 | [a cache behind a dead one passed the loss guard](bugs/previews/bug-1221-cache-behind-a-dead-one.md) | mended |
| 1222 | [a burst of changes waits for a slow client's whole refresh](bugs/export/bug-1222-burst-waits-for-a-slow-refresh.md) | mended, but for VPN and EVPN |
| 1223 | [going back to 0.2.0 missed the next hop of memberships](bugs/upgrade/bug-1223-going-back-misses-a-next-hop.md) | mended |
| 1230 | [a group is sent another group's choice of a membership's path](bugs/export/bug-1230-core-is-sent-anothers-memberships.md) | mended |
| 1231 | [a short outage ended kept routes](bugs/restart/bug-1231-short-outage-ends-kept-routes.md) | mended |
| 1232 | [an outage forgot its first source](bugs/restart/bug-1232-outage-forgets-its-first-source.md) | mended |
| 1233 | [another's outage held End-of-RIB back](bugs/restart/bug-1233-anothers-outage-holds-end-of-rib.md) | mended |
| 1234 | [a late BFD packet ended a live peer's session](bugs/bfd/bug-1234-late-bfd-packet-ends-a-session.md) | mended |
| 1235 | [an owner that was cut off told its former peers that BFD was down](bugs/bfd/bug-1235-cut-off-owner-says-bfd-is-down.md) | mended |
| 1250 | [after a restart, the first producer's part of the IGP withdrew the others' routes](bugs/igp/bug-1250-late-producer-withdraws-routes.md) | mended |
| 1251 | [a late RPKI cache had kept routes replaced by worse ones](bugs/rpki/bug-1251-late-cache-replaces-kept-routes.md) | mended |
| 1252 | [late costs sent clients to a dead PE](bugs/igp/bug-1252-late-costs-send-clients-to-a-dead-pe.md) | mended |
| 1253 | [a silent address hid the other addresses of a cache](bugs/rpki/bug-1253-dead-address-hides-a-cache.md) | mended |
| 1254 | [a location in a second IGP instance got no costs](bugs/igp/bug-1254-location-in-another-instance.md) | mended |
| 1255 | [graceful restart crashes GoBGP with EVPN](bugs/families/bug-1255-lost-cluster-crashes-gobgp.md) | **open** |
| 1256 | [FRR drops flowspec rules when the cluster is lost](bugs/restart/bug-1256-frr-drops-flowspec-in-a-restart.md) | **open** |
| 1257 | [producers that returned in turn withdrew the last area's routes](bugs/igp/bug-1257-feeds-that-return-in-turn.md) | mended |
| 1258 | [a restarted producer withdrew its area](bugs/igp/bug-1258-restarted-producer-withdraws-its-area.md) | mended |
| 1259 | [a change of ROAs delayed new IGP costs](bugs/rpki/bug-1259-new-roas-keep-a-dead-pe.md) | mended |
| 1270 | [clients that could not return passed the loss guard](bugs/previews/bug-1270-locked-out-clients-pass-the-loss-guard.md) | mended |
| 1271 | [filtering a BGP-LS producer passed the loss guard](bugs/previews/bug-1271-filtered-topology-passes-the-loss-guard.md) | mended |
| 1272 | [a rollback after a restore brought back the former machines' gateways](bugs/changes/bug-1272-rollback-brings-old-gateways.md) | mended |
| 1273 | [an imported IPv6 next hop replaced the IPv4 one](bugs/import/bug-1273-two-next-hops.md) | mended |
| 1274 | [an imported `distribute-list` let every route out](bugs/import/bug-1274-unknown-statements.md) | mended |
| 1275 | [the preview counted on peers that `max_sessions` kept out](bugs/previews/bug-1275-max-sessions-passes-the-loss-guard.md) | mended |
| 1276 | [a mistake under `[steering]` kept a cluster from forming](bugs/bootstrap/bug-1276-mistake-under-steering.md) | mended |
| 1277 | [pinned gateways barred a hand-over to other racks](bugs/upgrade/bug-1277-pins-bar-the-hand-over.md) | mended |
| 1278 | [`cluster recover --with` called the newest disk out of date](bugs/bootstrap/bug-1278-recovery-advice-circles.md) | mended |
| 1279 | [an imported eBGP map began with LOCAL_PREF 100](bugs/import/bug-1279-ebgp-preference.md) | mended |
| 1280 | [an imported `0:0` matched no route](bugs/import/bug-1280-internet-community.md) | mended |
| 1281 | [a shadow that was restored with an expired change never served](bugs/upgrade/bug-1281-expired-change-on-a-shadow.md) | mended |
| 1300 | [a burst of new routes waits for its turn in a slow first table](bugs/export/bug-1300-new-routes-wait-for-a-slow-table.md) | **open** |
| 1310 | [`upgrade force` woke a cluster beside one that served](bugs/bootstrap/bug-1310-force-beside-a-serving-cluster.md) | mended |
| 1320 | [one bystander's hold timer expires during the growth attack](bugs/sessions/bug-1320-silent-session-under-growth.md) | **open** |
| 1325 | [an imported subtraction stopped at 0, where BIRD's wraps around](bugs/import/bug-1325-bird-wraps-around.md) | mended |
| 1330 | [saved ROAs let an invalid route out](bugs/rpki/bug-1330-saved-roas-let-an-invalid-route-out.md) | mended |
| 1331 | [partial costs passed the loss guard](bugs/previews/bug-1331-partial-costs-pass-the-loss-guard.md) | mended |
| 1332 | [an absent PE turned tracking off](bugs/igp/bug-1332-absent-edge-turns-tracking-off.md) | mended |
| 1333 | [a flapping producer kept a dead site in use](bugs/igp/bug-1333-flapping-producer-keeps-a-dead-site.md) | mended |
| 1334 | [the dead root of a large site froze the costs for good](bugs/igp/bug-1334-dead-root-of-a-large-site.md) | mended |
| 1335 | [without graceful restart, no producer was awaited](bugs/igp/bug-1335-restart-awaits-no-plain-producer.md) | mended |
| 1336 | [areas of one or two routers left with their producers](bugs/igp/bug-1336-small-areas-leave-with-their-producers.md) | mended |
| 1337 | [the manual's advice did not keep GoBGP from crashing](bugs/families/bug-1337-gobgp-crashes-despite-the-advice.md) | mended |
| 1338 | [discarding the BGP-LS attribute passed the loss guard](bugs/previews/bug-1338-stripped-metrics-pass-the-loss-guard.md) | mended |
| 1339 | [partial costs replaced kept routes](bugs/igp/bug-1339-partial-costs-replace-kept-routes.md) | mended |
| 1340 | [a second lost producer got only the rest of the first one's time](bugs/igp/bug-1340-second-lost-feed-gets-no-wait.md) | mended |
| 1345 | [a BIRD source returns after the wait](bugs/restart/bug-1345-bird-source-returns-after-the-wait.md) | mended with LLGR; otherwise a [limit](checked-limits.md) |
| 1346 | [idle closes passed for an outage](bugs/restart/bug-1346-idle-closes-pass-for-an-outage.md) | mended |
| 1347 | [a growing feed held a rebooted router](bugs/restart/bug-1347-growing-feed-holds-a-rebooted-router.md) | mended |
| 1348 | [a second client with Restart State does not wait](bugs/restart/bug-1348-second-young-client-does-not-wait.md) | mended |
| 1349 | [our AdminDown ends the routes that BIRD has kept](bugs/bfd/bug-1349-admin-down-ends-kept-routes.md) | mended |
| 1350 | [a second crash forgets that BFD was up](bugs/bfd/bug-1350-second-crash-forgets-that-bfd-was-up.md) | mended |
| 1351 | [another outage's source kept End-of-RIB away](bugs/restart/bug-1351-other-outage-keeps-end-of-rib-away.md) | mended |
| 1360 | [a MAC that many tenants use was withdrawn before its new route](bugs/export/bug-1360-mac-of-many-tenants.md) | mended |
| 1361 | [a site's target parted a moved prefix from its old route](bugs/export/bug-1361-sites-target-parts-a-moved-route.md) | mended |
| 1362 | [a target that all VPNs share scattered them](bugs/export/bug-1362-shared-target-scatters-vpns.md) | mended |
| 1370 | [a rollback believed a replaced machine](bugs/changes/bug-1370-rollback-believes-a-replaced-machine.md) | mended |
| 1371 | [a rollback brought back the old gateways of `[steering]`](bugs/changes/bug-1371-rollback-brings-old-common-gateways.md) | mended |
| 1372 | [`import` refused every BIRD reflector of VPN routes](bugs/import/bug-1372-import-refuses-every-bird-vpn-reflector.md) | mended |
| 1373 | [an imported `summary-only` let the specifics out](bugs/import/bug-1373-imported-summary-only-lets-specifics-out.md) | mended |
| 1374 | [one failover let a second cluster form](bugs/upgrade/bug-1374-one-failover-lets-a-forgotten-shadow-form.md) | mended |
| 1375 | [a takeover without the command was not audited](bugs/answers/bug-1375-takeover-without-the-command-is-not-audited.md) | mended |
| 1385 | [a stop that was already waiting outran the fabric](bugs/maintenance/bug-1385-waiting-stop-outruns-the-fabric.md) | mended |
| 1386 | [a pause lost a peer's AdminDown](bugs/bfd/bug-1386-pause-loses-a-peers-admin-down.md) | mended |
| 1387 | [a cut-off ingress node says that BFD is down](bugs/bfd/bug-1387-cut-off-ingress-says-bfd-is-down.md) | mended |
| 1395 | [a cache that no policy used held routes back](bugs/rpki/bug-1395-unused-cache-holds-all-routes.md) | mended |
| 1396 | [an old list of producers turned tracking off](bugs/igp/bug-1396-old-producers-turn-tracking-off.md) | mended |
| 1397 | [a removed producer was still awaited](bugs/igp/bug-1397-removed-producer-is-still-awaited.md) | mended |
| 1398 | [feeds that returned in turn got no wait](bugs/igp/bug-1398-feeds-that-return-in-turn-get-no-wait.md) | mended |
| 1399 | [partial costs let an unreachable next hop pass the loss guard](bugs/igp/bug-1399-partial-costs-let-a-bad-next-hop-pass.md) | mended |
| 1400 | [an old list of producers stopped a hand-over](bugs/upgrade/bug-1400-old-producers-stop-a-hand-over.md) | mended |
| 1401 | [the end of another outage ends kept routes](bugs/restart/bug-1401-anothers-outage-ends-kept-routes.md) | mended |
| 1402 | [missing costs passed the loss guard](bugs/previews/bug-1402-missing-costs-pass-the-loss-guard.md) | mended |
| 1405 | [a client with Restart State was sent routes too soon](bugs/restart/bug-1405-young-client-gets-routes-too-soon.md) | mended |
| 1410 | [a VPN route's former home parted it from the route that it replaced](bugs/export/bug-1410-former-home-parts-a-moved-route.md) | mended |
| 1411 | [a small table's own load passed for a burst](bugs/flow/bug-1411-load-passes-for-a-burst.md) | mended |
| 1412 | [a slow client's own small changes kept another family's burst waiting](bugs/flow/bug-1412-own-changes-keep-a-burst-waiting.md) | mended |
| 1420 | [new `routers` priced the old configuration](bugs/igp/bug-1420-new-routers-price-the-old-configuration.md) | mended |
| 1421 | [the first `routers` sent every client to the far exit](bugs/igp/bug-1421-first-routers-send-the-far-exit.md) | mended |
| 1422 | [`diff` said that a peer loses 18446744073709551615 prefixes](bugs/deciding/bug-1422-diff-loses-minus-one-membership.md) | mended |
| 1423 | [a new writer gave a new location the costs of `[igp]`](bugs/igp/bug-1423-new-writer-prices-a-new-location-wrongly.md) | mended |
| 1424 | [a new root in a smaller IGP lost its routers' routes](bugs/igp/bug-1424-new-root-in-a-smaller-igp.md) | mended |
| 1435 | [`import` made an interval of a class of characters](bugs/import/bug-1435-imported-brackets-become-an-interval.md) | mended |
| 1436 | [an old FRR file lost its eBGP routes](bugs/import/bug-1436-imported-old-frr-file-rejects-ebgp.md) | mended |
| 1437 | [an empty prefix list rejected every route](bugs/import/bug-1437-imported-empty-prefix-list-rejects-everything.md) | mended |
| 1438 | [lines that bgpd ignores came alive](bugs/import/bug-1438-imported-lines-that-bgpd-ignores-come-alive.md) | mended |
| 1439 | [`remove-private-AS` kept AS 65535](bugs/import/bug-1439-imported-remove-private-as-keeps-65535.md) | mended |
| 1440 | [an imported `bgp_path.last` was never 0](bugs/import/bug-1440-imported-origin-as-is-never-0.md) | mended |
| 1441 | [a path mask counted an AS_SET once](bugs/import/bug-1441-imported-path-mask-counts-a-set-once.md) | mended |
| 1442 | [a function without a last `return` was false](bugs/import/bug-1442-imported-function-without-a-return-is-false.md) | mended |
| 1443 | [a function saw its caller's names](bugs/import/bug-1443-imported-function-sees-its-callers-names.md) | mended |
| 1444 | [a next hop of the other IP version was skipped](bugs/import/bug-1444-imported-next-hop-of-the-other-version-is-skipped.md) | mended |
| 1445 | [an imported BIRD file let martians through](bugs/import/bug-1445-imported-bird-lets-martians-through.md) | mended |
| 1446 | [a listen range made clients external](bugs/import/bug-1446-imported-listen-range-makes-clients-external.md) | mended |
| 1447 | [`0.0.0.0/0 ge 0` matched everything](bugs/import/bug-1447-imported-ge-0-matches-everything.md) | mended |
| 1448 | [imported lists lacked the old routers' faults](bugs/import/bug-1448-imported-lists-lack-the-routers-faults.md) | mended |
| 1449 | [Junos's `walkup` vanished](bugs/import/bug-1449-imported-junos-walkup-is-dropped.md) | mended |
| 1450 | [a hand-over from 0.2.0 ignored the second path](bugs/upgrade/bug-1450-hand-over-from-0-2-0-ignores-the-second-path.md) | mended |
| 1451 | [going back to 0.2.0 revives old facts](bugs/upgrade/bug-1451-going-back-to-0-2-0-revives-old-facts.md) | mended |
| 1452 | [a rollback to other zones closed idle feeds](bugs/memory/bug-1452-rollback-to-zones-closes-idle-feeds.md) | mended |
| 1453 | [a rollback brought back old second addresses](bugs/changes/bug-1453-rollback-brings-old-second-addresses.md) | mended |
| 1454 | [a bench's disk brought its ROAs](bugs/rpki/bug-1454-bench-disk-brings-its-roas.md) | mended |
| 1455 | [a failed `apply` was in force on nearly full disks](bugs/changes/bug-1455-failed-apply-is-in-force-on-nearly-full-disks.md) | mended |
| 1456 | [a hung node loses events silently](bugs/answers/bug-1456-hung-node-loses-events-silently.md) | mended |
| 1457 | [a takeover applies a new `tcp_mss`](bugs/sessions/bug-1457-takeover-applies-a-new-tcp-mss.md) | mended |
| 1458 | [the preview missed a like path](bugs/previews/bug-1458-preview-misses-a-like-path.md) | mended |
| 1459 | [a broken password showed its tail](bugs/access/bug-1459-broken-password-shows-its-tail.md) | mended |
| 1460 | [names reached the terminal raw](bugs/access/bug-1460-names-reach-the-terminal-raw.md) | mended |
| 1461 | [a cut of the segment with peers on both sides ended one side's sessions](bugs/ingress/bug-1461-trunk-cut-with-peers-on-both-sides.md) | **open** |
| 1462 | [a restore believes an outdated file](bugs/bootstrap/bug-1462-restore-believes-an-outdated-file.md) | mended |
| 1470 | [the wait for ROAs holds other changes back](bugs/rpki/bug-1470-roas-hold-other-changes-back.md) | mended |
| 1490 | [0 switched an option of BIRD on](bugs/import/bug-1490-imported-zero-switches-an-option-on.md) | mended |
| 1491 | [`compare` is blind to an EVPN gateway](bugs/compare/bug-1491-compare-is-blind-to-an-evpn-gateway.md) | mended |
| 1492 | [`compare` was blind to routes that Stratus refuses](bugs/compare/bug-1492-compare-is-blind-to-routes-that-stratus-refuses.md) | mended |
| 1493 | [`compare` blamed policy for a client's memberships](bugs/compare/bug-1493-compare-blames-policy-for-a-clients-memberships.md) | mended |
| 1494 | [BIRD's second VPN table joined the first](bugs/import/bug-1494-imported-second-vpn-table-joins-the-first.md) | mended |
| 1495 | [a community of the wrong kind let routes in](bugs/import/bug-1495-imported-type-error-lets-routes-in.md) | mended |
| 1496 | [GoBGP kept SR policies that were withdrawn together](bugs/families/bug-1496-packed-sr-policies.md) | mended |
| 1497 | [`compare` minded a repeated route target](bugs/compare/bug-1497-compare-minds-a-repeated-target.md) | mended |
| 1498 | [GoBGP cannot read path ids in VPLS, SR policy or BGP-LS](bugs/families/bug-1498-path-ids-that-gobgp-cannot-read.md) | **open** |
| 1500 | [saved costs kept a dead PE](bugs/igp/bug-1500-saved-costs-keep-a-dead-pe.md) | mended |
| 1501 | [a dead designated router had no witness](bugs/igp/bug-1501-dead-designated-router-has-no-witness.md) | mended |
| 1502 | [a former producer refuted a living area](bugs/igp/bug-1502-former-producer-refutes-a-living-area.md) | mended |
| 1503 | [one node's old costs overruled LOCAL_PREF](bugs/igp/bug-1503-old-saved-costs-overrule-local-pref.md) | mended |
| 1504 | [a flapping router prolonged the wait for a torn table](bugs/igp/bug-1504-flapping-router-prolongs-a-torn-table.md) | mended |
| 1505 | [a second instance's producer was not awaited](bugs/igp/bug-1505-second-instance-is-not-awaited.md) | mended |
| 1506 | [a dead site stayed the root in a second instance](bugs/igp/bug-1506-dead-site-roots-a-second-instance.md) | mended |
| 1507 | [a dropped next-hop rewrite passed the loss guard](bugs/previews/bug-1507-dropped-next-hop-passes-the-loss-guard.md) | mended |
| 1510 | [a restarting client's End-of-RIB outran the table](bugs/restart/bug-1510-excused-client-outruns-the-table.md) | mended |
| 1511 | [a former home still came before a sibling with the same lowest target](bugs/export/bug-1511-former-home-beats-a-sibling.md) | mended |
| 1512 | [a burst of 200 waited for a slow table, although one of 600 did not](bugs/export/bug-1512-smaller-burst-waits.md) | mended |
| 1513 | [a source that was shut down keeps its routes](bugs/restart/bug-1513-shut-down-source-keeps-its-routes.md) | mended |
| 1514 | [a burst from before a session took half of its ranges](bugs/export/bug-1514-old-burst-takes-ranges.md) | mended |
| 1515 | [a failover loses the deadline of BFD that was up](bugs/bfd/bug-1515-failover-loses-the-bfd-deadline.md) | mended |
| 1520 | [a version with a suffix opened eBGP](bugs/import/bug-1520-imported-git-version-opens-ebgp.md) | mended |
| 1521 | [`compare` hid VPN routes that a client had asked for](bugs/compare/bug-1521-compare-hides-vpn-routes-that-a-client-asked-for.md) | mended |
| 1522 | [a rollback in a cut kept mistyped second addresses](bugs/changes/bug-1522-rollback-in-a-cut-keeps-mistyped-second-addresses.md) | mended |
| 1523 | [a failed `apply` was in force beside reserved blocks](bugs/changes/bug-1523-failed-apply-is-in-force-beside-reserved-blocks.md) | mended |
| 1524 | [a rollback past an unconfirmed change closed idle feeds](bugs/memory/bug-1524-rollback-past-a-trial-closes-idle-feeds.md) | mended |
| 1525 | [a restore on a bench's disk kept its ROAs](bugs/rpki/bug-1525-restore-on-a-bench-disk-keeps-its-roas.md) | mended |
| 1526 | [a next hop under a family test was not listed](bugs/import/bug-1526-imported-next-hop-under-a-family-test-is-not-listed.md) | mended |
| 1527 | [a labelled table joined `master4`](bugs/import/bug-1527-imported-labelled-table-joins-master4.md) | mended |
| 1528 | [labelled routes left `master4`](bugs/import/bug-1528-imported-labelled-routes-leave-master4.md) | mended |
| 1529 | [an imported BIRD file let IPv6 martians through](bugs/import/bug-1529-imported-bird-lets-ipv6-martians-through.md) | mended |
| 1530 | [`compare` forgot a refused path](bugs/compare/bug-1530-compare-forgets-a-refused-path.md) | mended |
| 1531 | [a rollback brought back the old site's pin](bugs/changes/bug-1531-rollback-brings-the-old-sites-pin.md) | mended |
| 1532 | [a broken password with a quote showed its tail](bugs/access/bug-1532-broken-password-with-a-quote-shows-its-tail.md) | mended |
| 1540 | [a redirect outlived a node's dead port](bugs/ingress/bug-1540-redirect-outlives-a-dead-port.md) | mended |
| 1541 | [a drained node that alone passes TCP is no last resort](bugs/maintenance/bug-1541-drained-node-alone-passes-tcp.md) | mended |
| 1542 | [under `routed`, a drained node whose rack alone reaches the spine is no last resort](bugs/maintenance/bug-1542-drained-rack-is-the-only-way.md) | mended |
| 1550 | [a replaced passive peer was dialled late](bugs/ingress/bug-1550-replaced-passive-peer-is-dialled-late.md) | mended |
| 1560 | [four closings for memory left a range open](bugs/memory/bug-1560-range-stays-open.md) | mended |
| 1561 | [the transit with the best paths was closed for growth when it reconnected with the same table](bugs/memory/bug-1561-best-transit-is-closed-on-return.md) | mended |
| 1562 | [in `routed` mode, a node's death stopped the remedy for a small MTU](bugs/ingress/bug-1562-nudges-hide-a-small-mtu.md) | mended |
| 1563 | [a leak that has ended keeps a fifth of route memory, and an honest transit is closed for it](bugs/memory/bug-1563-ended-leak-keeps-its-memory.md) | **open** |
| 1564 | [the manual promised 3,000 sessions with 1,024 MiB, and three nodes admit fewer](bugs/sessions/bug-1564-session-limit-rounded-up.md) | mended |
| 1580 | [a restarting client outran a table beside another source](bugs/restart/bug-1580-restarting-client-outruns-a-table.md) | **open in part** |
| 1581 | [a cache of RTR version 0 made routes flap](bugs/rpki/bug-1581-version-0-cache-flaps-routes.md) | mended |
| 1582 | [a VPN route that flapped joined another VPN's position](bugs/export/bug-1582-flapped-vpn-route.md) | mended |
| 1583 | [an old AdminDown excused a dead router](bugs/bfd/bug-1583-old-admin-down-excuses-a-dead-router.md) | mended |
| 1584 | [one feed's graceful restart closed another, which was idle](bugs/restart/bug-1584-restart-closes-an-idle-feed.md) | mended |
| 1585 | [late ROAs let routes go before they were validated](bugs/rpki/bug-1585-late-roas-release-routes-before-validation.md) | mended |
| 1586 | [a death beside new `routers` sent the far exit](bugs/igp/bug-1586-death-beside-new-routers.md) | **open in part** |
| 1587 | [a node's return paused a peer that added few routes](bugs/export/bug-1587-rejoin-pauses-a-bystander.md) | mended |
| 1588 | [one node's old list of producers withdrew an area](bugs/igp/bug-1588-old-list-of-producers-withdraws-an-area.md) | mended |
| 1589 | [a feed that restarted gracefully with the same table was closed for growth](bugs/restart/bug-1589-graceful-restart-counts-as-growth.md) | mended |
| 1600 | [a repeated recovery forgot the sources](bugs/restart/bug-1600-repeated-recovery-forgets-the-sources.md) | mended |
| 1601 | [`compare` hid a route that had lost its target](bugs/compare/bug-1601-compare-hides-a-route-that-lost-its-target.md) | mended |
| 1602 | [`compare --mrt` was silent on VPN routes](bugs/compare/bug-1602-compare-with-a-dump-is-silent-on-vpn-routes.md) | mended |
| 1603 | [a rollback brought back a deleted pin](bugs/changes/bug-1603-rollback-brings-a-deleted-pin.md) | mended |
| 1604 | [`config confirm` asked for room that it does not need](bugs/memory/bug-1604-confirm-refused-for-room.md) | mended |
| 1605 | [a neighbor in two spellings lost its filter](bugs/import/bug-1605-neighbor-in-two-spellings.md) | mended |
| 1606 | [a computed AS made an eBGP peer internal](bugs/import/bug-1606-computed-as-makes-a-peer-internal.md) | mended |
| 1607 | [a description passed for a second id](bugs/bootstrap/bug-1607-description-passes-for-a-second-id.md) | mended |
| 1608 | [a refused addition advised a removal](bugs/bootstrap/bug-1608-drained-survivor-cannot-grow.md) | mended |
| 1609 | [names reached the terminal raw in listings](bugs/access/bug-1609-names-reach-the-terminal-in-listings.md) | mended |
| 1610 | [an imported filter landed in another family](bugs/import/bug-1610-filter-lands-in-another-family.md) | mended |
| 1611 | [an abbreviation dropped a filter](bugs/import/bug-1611-abbreviation-drops-a-filter.md) | mended |
| 1612 | [a late default took IPv4 from earlier neighbors](bugs/import/bug-1612-late-default-takes-ipv4-away.md) | mended |
| 1613 | [a loss of power forgot that a drain was forced](bugs/maintenance/bug-1613-power-loss-forgets-a-forced-drain.md) | mended |
| 1630 | [`compare --mrt` used an earlier dump if the last was empty](bugs/compare/bug-1630-compare-uses-an-earlier-dump.md) | mended |
| 1631 | [a restore took a second address that had been given up](bugs/changes/bug-1631-restore-takes-a-second-address-that-was-given-up.md) | mended |
| 1650 | [a bare `router bgp` was left out as a VRF](bugs/import/bug-1650-bare-router-bgp-is-left-out.md) | mended |
| 1651 | [unnumbered entries of a list changed their order](bugs/import/bug-1651-unnumbered-entries-change-order.md) | mended |
| 1652 | [a rollback deleted second addresses that were in use](bugs/changes/bug-1652-rollback-deletes-second-addresses.md) | mended |
| 1660 | [a graceful restart still counts as growth if each attribute set's routes come far apart](bugs/restart/bug-1660-scattered-restart-counts-as-growth.md) | **open** |
| 1670 | [an announcement in another VLAN kept the cluster down](bugs/bootstrap/bug-1670-other-vlan-keeps-the-cluster-down.md) | mended |
| 1671 | [a waiting node blamed its own cluster](bugs/bootstrap/bug-1671-waiting-node-blames-its-own-cluster.md) | mended |
| 1672 | [images form a cluster before their port is up](bugs/bootstrap/bug-1672-images-form-before-their-port-is-up.md) | **open in part** |
| 1673 | [a restore dropped a second address that was added later](bugs/bootstrap/bug-1673-restore-drops-a-later-second-address.md) | mended |
| 1674 | [a node that came back had its sessions' ends told twice](bugs/answers/bug-1674-returned-node-has-ends-told-twice.md) | mended |
| 1675 | [an IPv4 `network` did not end an IPv6 family](bugs/import/bug-1675-ipv4-network-keeps-the-ipv6-family.md) | mended |
| 1680 | [a shard that decided only BGP-LS hung all survivors](bugs/igp/bug-1680-half-deciding-shard-hangs-the-survivors.md) | mended |
| 1681 | [a rejoined node held a restarting client](bugs/restart/bug-1681-rejoined-node-holds-a-restarting-client.md) | mended |
| 1682 | [an early vote dropped a restarting source's routes](bugs/restart/bug-1682-early-vote-drops-a-restarting-sources-routes.md) | mended |
| 1690 | [beside a stalled client, a route that moved back to its PE had a gap](bugs/export/bug-1690-stalled-client-parts-a-moved-route.md) | mended |
| 1691 | [past seven eighths, an idle feed pays for a newcomer's few routes](bugs/restart/bug-1691-idle-feed-pays-for-a-newcomer.md) | **open** |
| 1692 | [paused peers still took a node past its budget](bugs/memory/bug-1692-paused-growers-pass-the-budget.md) | mended |
| 1701 | [`import` stayed in a VPN family where FRR leaves it](bugs/import/bug-1701-maximum-paths-keeps-the-imported-family.md) | mended |
| 1710 | [a former owner with an old map repeats old ACKs after a lease](bugs/health/bug-1710-former-owner-repeats-old-acks.md) | mended |
| 1770 | [a prompt PE was sent a moved MAC's withdrawal first](bugs/export/bug-1770-prompt-pe-gets-a-macs-withdrawal-first.md) | mended |
| 1780 | [thousands of clients that each originate routes never got their table](bugs/export/bug-1780-many-talkers-never-converge.md) | mended |
| 1781 | [beside 1,700 slow clients, a restarted node did not rejoin](bugs/export/bug-1781-rejoin-in-a-crowd.md) | mended |
| 1782 | [a long first VPN table got nodes taken out as stuck](bugs/export/bug-1782-first-vpn-table-stalls-nodes.md) | mended |
| 1790 | [a node that returned to service made offers in a loop](bugs/export/bug-1790-returned-node-invites-in-a-loop.md) | the loop is mended; the lost sessions are **not traced** |
| 1800 | [a hand-over merged stale paths](bugs/upgrade/bug-1800-hand-over-merges-stale-paths.md) | mended |
| 1801 | [a second outage ended the routes that an absent client had kept](bugs/restart/bug-1801-second-outage-ends-kept-routes.md) | mended |
| 1802 | [the paths to one prefix cost their square](bugs/deciding/bug-1802-paths-cost-their-square.md) | mended, but for paths that tie |
| 1803 | [a policy cost all of its terms for each route](bugs/deciding/bug-1803-policy-costs-all-its-terms.md) | mended |
| 1820 | [a master file deleted another program's peer, and enabled a disabled one](bugs/changes/bug-1820-master-file-undoes-anothers-change.md) | **open in part** |
| 1821, 1822, 1826 | [`import` dropped families and authentication, and succeeded](bugs/import/bug-1821-import-drops-meaning-and-succeeds.md) | mended |
| 1823, 1824 | [a reset or a collision took the place of the last error](bugs/answers/bug-1823-retries-hide-the-last-error.md) | mended |
| 1825 | [`diff` named sessions that did not exist](bugs/previews/bug-1825-diff-resets-sessions-that-do-not-exist.md) | mended |
| 1827 | [the Dockerfile could not build, and the packaged manual had dead links](bugs/bootstrap/bug-1827-image-does-not-build.md) | mended |
| 1850 | [an eBGP peer's EVPN and SRv6 routes lost their tunnels](bugs/families/bug-1850-ebgp-evpn-loses-its-tunnels.md) | mended |
| 1851 | [a valid EVPN route reset FRR again and again](bugs/families/bug-1851-valid-evpn-route-resets-frr.md) | **open** without `software` |
| 1852 | [an export term's link bandwidth never reached an eBGP peer](bugs/families/bug-1852-export-cannot-add-link-bandwidth.md) | mended |
| 1853 | [`compare --mrt` invented attributes](bugs/compare/bug-1853-compare-invents-attributes.md) | mended |
| 1854 | [one EVPN route of type 6 cost GoBGP the MACs beside it](bugs/families/bug-1854-smet-route-costs-gobgp-its-macs.md) | mended |
| 1880 | [routes with attributes just under 4,096 bytes restarted each BMP speaker](bugs/bmp/bug-1880-routes-that-fill-4096-bytes.md) | mended |
| 1881 | [on a VLAN, Debian 12's kernel refused every large frame](bugs/answers/bug-1881-vlan-refuses-segmentation.md) | mended |
| 1882 | [a router that policed ARP made healthy nodes faulty](bugs/ingress/bug-1882-router-polices-arp.md) | mended |
| 1883 | [two modes of bonding did not work, and `doctor` blamed the network](bugs/answers/bug-1883-bonds-that-rewrite-macs.md) | mended |
| 1884 | [pinning a VRRP gateway removed its protection from floods](bugs/ingress/bug-1884-pinned-vrrp-gateway.md) | mended |
| 1885 | [`fq_codel` drops frames and reports no overflow](bugs/ingress/bug-1885-fq-codel-drops-silently.md) | measured, and costs no time |
| 1886 | [nodes joined no multicast group for their IPv6 addresses](bugs/ingress/bug-1886-no-multicast-membership.md) | mended |
| 1887 | [a lost carrier could go unnoticed for a second](bugs/ingress/bug-1887-lost-carrier-noticed-late.md) | mended |
| 1890 | [two clusters on one machine could each take 75% of its memory](bugs/upgrade/bug-1890-shadow-outgrows-the-machine.md) | mended |
| 1891 | [under systemd `doctor` skipped the check of forwarding](bugs/answers/bug-1891-doctor-is-blind-under-the-unit.md) | mended |
| 1892 | [a change was applied after a partial preview](bugs/previews/bug-1892-change-after-a-partial-preview.md) | mended |
| 1900 | [beside first tables, a flood outran export again](bugs/flow/bug-1900-flood-passes-beside-first-tables.md) | mended |
| 1901 | [heavy churn outran export](bugs/flow/bug-1901-heavy-churn-outruns-export.md) | mended |
| 1910 | [under a new export policy, a slow client is sent a moved route's withdrawal first](bugs/export/bug-1910-no-order-under-a-new-policy.md) | **open in part** |
| 1911 | [after a death in a burst, 2,040 PEs take a minute to converge](bugs/export/bug-1911-death-in-a-vpn-burst.md) | mended |
| 1912 | [with 10 million VPN paths, a restarted node takes over 30 s to settle](bugs/export/bug-1912-large-vpn-node-settles-late.md) | **open** |
| 1916 | [a quarantined path held all of a slow client's VPN withdrawals back](bugs/containment/bug-1916-quarantined-path-at-the-target.md) | mended |
| 1917 | [ranges that deferred withdrawals passed a peer's limit](bugs/export/bug-1917-waiting-ranges-pass-the-limit.md) | mended |
| 1920 | [refreshing a stale topology moved traffic off living PEs](bugs/igp/bug-1920-refresh-demotes-living-pes.md) | mended |
| 1921 | [the lists from before a restart outvoted a new source](bugs/restart/bug-1921-old-lists-outvote-a-new-source.md) | mended |
| 1930 | [one flapping peer failed a drain](bugs/maintenance/bug-1930-flapping-peer-fails-a-drain.md) | mended |
| 1931 | [the death of the only IPv6 peer barred departures](bugs/maintenance/bug-1931-sole-peer-bars-departures.md) | mended |
| 1932 | [a clone on the peers' segment ended the real cluster](bugs/bootstrap/bug-1932-clone-ends-the-cluster.md) | mended |
| 1933 | [recalled nodes could hold all copies of a session](bugs/maintenance/bug-1933-recalled-nodes-hold-all-copies.md) | mended |
| 1940, 1941, 1944 | [the guard against other authors refused innocent changes](bugs/changes/bug-1940-file-that-has-seen-all-is-refused.md) | mended |
| 1942 | [a long preview held up `peer disable`](bugs/previews/bug-1942-preview-holds-up-urgent-commands.md) | mended |
| 1943 | [`import` succeeded with three translations that change routes](bugs/import/bug-1943-inexact-translations-succeed.md) | mended |
| 1950 | [nodes kept sending to a router that had given the gateway's address away](bugs/ingress/bug-1950-old-router-keeps-the-gateway.md) | mended |
| 1951 | [after going back, a flowspec rule with spare bits could not be withdrawn](bugs/upgrade/bug-1951-going-back-strands-a-rule.md) | mended |
| 1952 | [an imported file refused label stacks that the old reflector accepted](bugs/import/bug-1952-import-refuses-label-stacks.md) | mended |
| 1953 | [`ambiguous_labels` made VPN routes that were not ambiguous unreadable](bugs/families/bug-1953-label-key-overrules-the-rd.md) | mended |
| 1960 | [in the lab, a run's time limit hid a broken promise](bugs/answers/bug-1960-time-limit-hides-a-broken-promise.md) | mended |
| 1970 | [nodes that leave service in quick succession forget an outage](bugs/restart/bug-1970-nodes-forget-an-outage-in-turn.md) | mended |
| 1971 | [a session that ended in a takeover was part of no outage](bugs/restart/bug-1971-takeover-hides-an-outage.md) | mended |
| 1972 | [a late client's wait for a restarting source ends with the first peer's](bugs/restart/bug-1972-late-client-shares-an-earlier-wait.md) | mended |
| 1973 | [a BFD packet that an ingress node had kept ended the peer's next session](bugs/bfd/bug-1973-kept-bfd-packet-ends-the-next-session.md) | mended |
| 2100 | [a removed peer got a second slot after a hand-over](bugs/upgrade/bug-2100-hand-over-splits-a-removed-peer.md) | mended |
| 2101 | [`--set 'password = x'` kept the space](bugs/access/bug-2101-set-keeps-a-space-in-a-password.md) | mended |
| 2120 | [after a hand-over, one peer could hold back all clients](bugs/upgrade/bug-2120-hand-over-begins-a-first-load.md) | mended |
| 2121 | [a third feed no longer fitted into the same memory](bugs/deciding/bug-2121-third-path-makes-room-for-a-fourth.md) | mended |
| 2140 | [at a far too low rate, a very long UPDATE outlasts a short hold time](bugs/flow/bug-2140-long-message-at-a-low-rate.md) | mended |
| 2160 | [the first credit of thousands of sources can outrun export](bugs/flow/bug-2160-first-credit-outruns-export.md) | **open**, and only inferred |
| 2200 | [one unlucky sample paced a cold start](bugs/flow/bug-2200-one-unlucky-sample-paces-a-cold-start.md) | **open in part** |
| 2240 | [first tables never ended while VPN tables were loaded](bugs/export/bug-2240-first-tables-lose-to-a-load.md) | mended |
| 2400 | [with a steering hook, a drain or SIGTERM could wait for ever](bugs/ingress/bug-2400-hook-misses-own-sessions.md) | mended |
| 2401 | [`node remove` let the node with the hook's route go too early](bugs/ingress/bug-2401-removal-outruns-the-hook.md) | mended |
| 2402 | [with `igp.kernel_table`, a cold start ignored the saved costs](bugs/igp/bug-2402-kernel-costs-are-not-restored.md) | mended |
| 2403 | [with `igp.kernel_table`, one node's fault changed best paths](bugs/igp/bug-2403-old-rise-is-a-witness.md) | mended |
| 2404 | [a change to `routers` could give a named location the kernel's costs](bugs/igp/bug-2404-kernel-costs-under-new-routers.md) | mended |
| 2420 | [A receipt comes before a new cluster has decided its own routes](bugs/changes/bug-2420-receipt-before-own-routes.md) | mended |
| 2421 | [A receipt comes while a client keeps a stale blackhole](bugs/changes/bug-2421-receipt-before-end-of-rib.md) | mended |
| 2422 | [`route add` takes routes that are not sent as they are written](bugs/changes/bug-2422-mistyped-rule-discards-a-network.md) | mended |
| 2423 | [A flowspec rule without an action is shown as no change](bugs/changes/bug-2423-rule-without-an-action-is-no-change.md) | mended |
| 2424 | [After a hand-over and back, `history` lists withdrawals that no peer saw](bugs/answers/bug-2424-history-after-a-hand-back.md) | mended |
| 2425 | [`config rollback` undoes nothing once a route has expired](bugs/changes/bug-2425-rollback-after-an-expiry-does-nothing.md) | mended |
| 2500 | [many update groups make a long turn](bugs/export/bug-2500-many-groups-make-a-long-turn.md) | mended |
| 2591 | [a late answer to a BFD poll ended the peer's next session](bugs/bfd/bug-2591-late-final-ends-the-next-session.md) | mended |
| 2592 | [a connection lingered for 30 s after the peer's NOTIFICATION](bugs/sessions/bug-2592-notification-lingers.md) | mended |
| 2593 | [late answers vouched for a time in which BFD packets were lost](bugs/bfd/bug-2593-late-answers-vouch-for-a-loss.md) | mended |
| 2620 | [clients wait seconds while a node returns behind a very narrow link](bugs/flow/bug-2620-long-pauses-beside-a-narrow-joiner.md) | **open** |
| 2640 | [a node with one thread started an encoder for each core](larger-rounds.md#each-stages-time-and-a-second-attempt) | mended |
| 2680, 2681 | [one late thread took a healthy node out](one-late-thread.md) | mended |
| 2682 | [what no share counts takes a node past a small budget](bugs/memory/bug-2682-uncounted-memory-outgrows-the-slack.md) | **open** |
| 2700 | [a VPN view that defers withdrawals can have two pasts](bugs/export/bug-2700-deferred-view-with-two-pasts.md) | mended |
| 2740 | [under `routed`, live peers' BFD fails when all uplinks bounce at once](bugs/bfd/bug-2740-all-uplinks-bounce.md) | mended |
| 2741 | [a reset just after a move hid the Cease before it](bugs/sessions/bug-2741-reset-just-after-a-move.md) | mended |
| 2742 | [a first table under thousands of costly terms gets every node taken out](bugs/export/bug-2742-cuts-of-a-costly-step.md) | mended |
| 2840 | [routes that are ahead delay prompt clients when an export policy changes](bugs/export/bug-2840-routes-ahead-delay-a-prompt-client.md) | mended |
| 2860 | [short steps pack a crowded shard badly, so a slow client is late by minutes](bugs/export/bug-2860-short-steps-pack-badly.md) | mended |
| 3000 | [many groups with the same marks make one step run for seconds](bugs/export/bug-3000-shared-marks-stall-export.md) | mended |
| 3001 | [many groups with a prefix set each make turns of a second](bugs/export/bug-3001-prefix-sets-stall-export.md) | mended |
| 3002 | [many groups that take 32 paths make one step run too long](bugs/export/bug-3002-many-paths-stall-export.md) | mended |
| 3003 | [one UPDATE for many crowded routes took a node out](bugs/deciding/bug-3003-crowded-routes-in-one-step.md) | mended |
| 3004 | [one step of export takes every node out in turn](bugs/export/bug-3004-one-step-takes-a-node-out.md) | mended |
| 3005 | [one change of policy closes clients that read steadily](bugs/export/bug-3005-routes-ahead-close-reading-clients.md) | mended |
| 3006 | [a change of policy crawls through the routes of one origin](bugs/export/bug-3006-one-origin-makes-a-policy-change-crawl.md) | mended |
| 3020 | [KEEPALIVEs waited behind chunks that a standby had been told to forget](bugs/flow/bug-3020-forgotten-chunks.md) | mended |
| 3021 | [a node that returned behind a narrow link ended sessions](bugs/flow/bug-3021-returning-node-ends-sessions.md) | mended |
| 3022 | [late ACKs raised the peers' timeouts beyond the hold time](bugs/flow/bug-3022-late-acks-outgrow-the-hold-time.md) | mended |
| 3023 | [one lost KEEPALIVE moved ingress, and shrank the peer's segments](bugs/ingress/bug-3023-one-lost-segment-moves-ingress.md) | mended |
| 3024 | [the lab calls a right backup path a breach of P4](bugs/answers/bug-3024-lab-blames-a-backup.md) | **open** |
| 3025 | [thousands of waiting clients overran a rightly declared link](bugs/flow/bug-3025-crowd-overruns-the-link.md) | mended |
| 3026 | [the lab's PEs fell silent between two phases](bugs/answers/bug-3026-lab-falls-silent-between-phases.md) | mended |
| 3040 | [a client's second family gets a moved MAC's withdrawal first](bugs/export/bug-3040-second-family-loses-the-order.md) | mended |
| 3041 | [End-of-RIB takes moving MACs away from a restarting client](bugs/export/bug-3041-end-of-rib-takes-moving-macs-away.md) | mended |
| 3042 | [after a takeover in a first table, a moved MAC is withdrawn first](bugs/export/bug-3042-takeover-in-a-first-table.md) | mended |
| 3043 | [two rare forms of withdrawal leave a labelled route for good](bugs/families/bug-3043-withdrawal-leaves-a-labelled-route.md) | **open in part** |
| 3100 | [an older file undid another author's `peer enable`](bugs/changes/bug-3100-older-file-undoes-an-enable.md) | mended |
| 3101 | [an older file brought back a blackhole that a program had removed](bugs/changes/bug-3101-older-file-brings-a-blackhole-back.md) | mended |
| 3102 | [after a rollback, a file could not remove its own blackhole or drain](bugs/changes/bug-3102-rollback-makes-a-files-order-stay.md) | mended |
| 3103 | [a file ended a drain and a blackhole that commands had confirmed](bugs/changes/bug-3103-file-ends-a-repeated-order.md) | mended |
| 3104 | [the rollback of a file let up a peer that `peer disable` had since shut down](bugs/changes/bug-3104-rollback-of-a-file-undoes-peer-disable.md) | mended |
| 3105 | [the first `apply` after an upgrade let up peers that 0.2.0 had disabled](bugs/upgrade/bug-3105-upgrade-lets-disabled-peers-up.md) | mended |
| 3106 | [with a large configuration, expiries had most commands refused](bugs/changes/bug-3106-expiry-locks-changes-out.md) | mended |
| 3107 | [`peer add` withdrew a whole table without a preview](bugs/previews/bug-3107-peer-add-passes-the-loss-guard.md) | mended |
| 3108 | [going back to 4833e38c dropped the history, and made a change on trial permanent](bugs/upgrade/bug-3108-way-back-loses-the-history.md) | mended |
| 3109 | [a file from `config show` started no node with an empty disk](bugs/bootstrap/bug-3109-shown-file-stops-a-node.md) | mended |
| 3110 | [the machines that nodes have left form a second cluster](bugs/bootstrap/bug-3110-old-machines-form-a-second-cluster.md) | **open in part** |
| 3111 | [without DNS, `cluster recover` misses running nodes](bugs/bootstrap/bug-3111-recovery-without-dns.md) | **open** |
| 3112 | [a failed save of the nodes' addresses is never repeated](bugs/bootstrap/bug-3112-names-stay-unsaved.md) | **open** |
| 3113 | [`config show >FILE` froze prefix lists and keys that came from files](bugs/changes/bug-3113-shown-file-freezes-a-list.md) | **open in part** |
| 3114 | [a follower's wrong clock ended a timed route early](bugs/changes/bug-3114-followers-clock-ends-timed-routes.md) | mended |
| 3115 | [a trip to 4833e38c and back forgot who had added or disabled a peer](bugs/upgrade/bug-3115-way-back-forgets-authors.md) | mended |
| 3116 | [timed routes had every hand-over refused](bugs/upgrade/bug-3116-expiries-block-the-hand-over.md) | mended |
| 3117 | [timed routes starved every `config apply` that needed a preview](bugs/changes/bug-3117-timed-routes-starve-config-apply.md) | mended |
| 3120 | [a revoked token finished a request that it had begun](bugs/access/bug-3120-revoked-token-finishes-a-request.md) | mended |
| 3121 | [a silent cluster confirmed a revocation that reached nothing](bugs/upgrade/bug-3121-silent-cluster-confirms-a-revocation.md) | mended |
| 3122 | [a revoked token kept its rights on a silent cluster](bugs/upgrade/bug-3122-silent-cluster-takes-a-revoked-token.md) | mended |
| 3123 | [a token's dry runs had its own revocation refused](bugs/access/bug-3123-busy-token-cannot-be-revoked.md) | mended |
| 3124 | [a revoked token's stream goes on at a node that is cut off](bugs/access/bug-3124-stream-outlives-its-token.md) | **open** |
| 3125 | [sixteen waits left the API without an answer](bugs/access/bug-3125-waits-shut-the-api.md) | mended |
| 3126 | [one broken upload kept all large files out](bugs/access/bug-3126-broken-upload.md) | mended |
| 3127 | [one long description took every node to four times its budget](bugs/memory/bug-3127-long-description.md) | mended |
| 3128 | [concurrent bulk edits took a node past its budget](bugs/memory/bug-3128-concurrent-edits.md) | mended |
| 3129 | [a line break in a description forges lines of output](bugs/answers/bug-3129-description-forges-rows.md) | **open** |
| 3130 | [a request that is refused for its token's role leaves no trace](bugs/answers/bug-3130-refusals-leave-no-trace.md) | **open** |
| 3131 | [a receipt skipped a helper that kept our routes](bugs/answers/bug-3131-receipt-skips-a-helper.md) | **open in part** |
| 3132 | [one dead client made every drain time out](bugs/maintenance/bug-3132-dead-client-blocks-drains.md) | mended |
| 3133 | [a range that is placed by its update group forgets its hold-downs](bugs/memory/bug-3133-placed-range-loses-hold-downs.md) | **open** |
| 3140 | [a receipt came before the withdrawals](bugs/answers/bug-3140-receipt-before-the-withdrawals.md) | mended |
| 3141 | [a drain counted an alternative that export withholds](bugs/maintenance/bug-3141-alternative-that-is-not-sent.md) | mended |
| 3142 | [the drained PE's own route counted as its alternative](bugs/maintenance/bug-3142-own-route-as-alternative.md) | mended |
| 3143 | [`show route --all` omits our own routes](bugs/answers/bug-3143-all-paths-lack-own-routes.md) | **open** |
| 3144 | [a flowspec value that is too wide reset BIRD](bugs/families/bug-3144-rule-out-of-range.md) | mended |
| 3145 | [a key that sessions used was deleted without `--force`](bugs/changes/bug-3145-key-in-use-goes-unrefused.md) | mended |
| 3146 | [a lapsed trial of a new TCP-AO key ended sessions that nothing had named](bugs/changes/bug-3146-unconfirmed-key-resets-sessions.md) | **open in part** |
| 3147 | [forcing out the peer's own TCP-AO key leaves its session up and deaf](bugs/sessions/bug-3147-removed-key-leaves-a-deaf-session.md) | **open** |
| 3148 | [after a takeover, a silent peer's TCP-AO key can be deleted unrefused](bugs/changes/bug-3148-key-goes-after-a-takeover.md) | **open** |
| 3149 | [a flap beside a crash is counted twice, or not at all](bugs/answers/bug-3149-death-miscounts-flaps.md) | **open** |
| 3150 | [a queued KEEPALIVE makes `why` say `not-yet-sent`](bugs/answers/bug-3150-why-counts-a-keepalive.md) | **open** |
| 3151 | [a peer's own backup was counted as its loss](bugs/previews/bug-3151-own-backup-counted-as-lost.md) | mended |
| 3152 | [a drain ended the drained session, and gave the all-clear](bugs/maintenance/bug-3152-drain-ends-the-session.md) | mended |
| 3153 | [a drain overlooked our own default route](bugs/maintenance/bug-3153-default-route-to-the-drained-router.md) | mended |
| 3154 | [a route that reaches no router is reported as a success](bugs/answers/bug-3154-success-reaches-no-router.md) | **open** |
| 3155 | [`why` and the looking glass overlook our own routes](bugs/answers/bug-3155-why-misses-a-blackhole.md) | **open** |
| 3156 | [`history` lacks half of a full table's flap](bugs/answers/bug-3156-history-loses-a-flap.md) | **open** |
| 3157 | [`history` calls a rejection on import a withdrawal](bugs/answers/bug-3157-history-invents-a-withdrawal.md) | **open** |
| 3158 | [with all nodes dead, the shipped alerts only warn](bugs/answers/bug-3158-dead-cluster-only-warns.md) | **open** |
| 3159 | [a drain counted a stale or unreachable alternative](bugs/maintenance/bug-3159-dead-alternative.md) | mended |
| 3160 | [when all nodes lost the IGP, half of a table was kept](bugs/igp/bug-3160-half-a-table-is-kept.md) | mended |
| 3161 | [a kernel cost stayed below every node's metric for good](bugs/igp/bug-3161-cost-stays-too-low.md) | **open** |
| 3162 | [draining or restarting the writer moved best paths](bugs/igp/bug-3162-cost-changes-with-its-writer.md) | mended |
| 3163 | [an interrupted IPv6 dump made living next hops unreachable](bugs/igp/bug-3163-dump-skips-living-routes.md) | mended |
| 3164 | [ingress failover killed a slow hook before it had moved the route](bugs/ingress/bug-3164-failover-outruns-the-hook.md) | mended |
| 3165 | [a node leaves while a further address's route still leads to it](bugs/ingress/bug-3165-departure-outruns-an-address.md) | **open** |
| 3166 | [after a death, BFD ends a session on an address that has not yet moved](bugs/ingress/bug-3166-bfd-outruns-an-address.md) | **open** |
| 3167 | [an address that was added during a run of the hook had no route for a minute](bugs/ingress/bug-3167-hook-misses-a-new-address.md) | mended |
| 3168 | [over a slow link, syslog gets the start of a backlog for ever](bugs/answers/bug-3168-syslog-repeats-a-backlog.md) | **open** |
| 3169 | [syslog loses 15 s of events when the server's cable is pulled](bugs/answers/bug-3169-syslog-loses-an-outage.md) | **open** |
| 3170 | [going back after a hand-over reuses syslog's numbers](bugs/answers/bug-3170-syslog-reuses-numbers.md) | **open** |
| 3171 | [too many kernel routes gave a false reason, and took memory past the budget](bugs/igp/bug-3171-too-many-kernel-routes.md) | mended |
| 3180 | [a stray bar widened a discard rule](bugs/families/bug-3180-stray-bar-widens-a-rule.md) | mended |
| 3181 | [bits that a receiver must ignore were passed on, and reset BIRD and FRR](bugs/families/bug-3181-ignored-bits-in-a-rule.md) | mended |
| 3182 | [a flowspec rule with `!=` resets FRR despite `software`](bugs/families/bug-3182-not-equal-resets-frr.md) | **open** |
| 3183 | [a flowspec rule with an IPv6 offset crashes GoBGP despite `software`](bugs/families/bug-3183-offset-crashes-gobgp.md) | **open** |
| 3184 | [one long flowspec rule costs GoBGP the others in its UPDATE](bugs/families/bug-3184-long-rule-costs-gobgp-others.md) | **open** |
| 3185 | [a redirect to a four-byte AS, or a long flowspec rule, resets ExaBGP despite `software`](bugs/families/bug-3185-redirect-resets-exabgp.md) | **open** |
| 3186 | [a former customer's prefix oscillated under `local_as`](bugs/deciding/bug-3186-acquired-customer-oscillates.md) | mended |
| 3187 | [an acquired router's own prefix is RPKI-invalid](bugs/rpki/bug-3187-acquired-prefix-is-invalid.md) | **open** |
| 3188 | [FRR with DelayOpen never connects under `dual_as`](bugs/sessions/bug-3188-delayed-open-under-dual-as.md) | **open** |
| 3189 | [`import` does not list the IGP's and static routes that the old reflector announced](bugs/import/bug-3189-import-loses-igp-routes.md) | **open** |
| 3190 | [`import` does not list FRR's shared table of labelled and plain unicast](bugs/import/bug-3190-import-parts-labelled-routes.md) | **open** |
| 3191 | [`import` loses BIRD's LLGR helper and FRR's N bit without a word](bugs/import/bug-3191-import-drops-helper-modes.md) | **open** |
| 3192 | [`import` does not list that loops differ under a second AS](bugs/import/bug-3192-import-finds-other-loops.md) | **open** |
| 3193 | [`import` does not list that a partner's routes with the shared cluster id are dropped](bugs/import/bug-3193-partners-routes-are-dropped.md) | **open** |
| 3300 | [hold timers expire while 19,000 hosts join](bugs/sessions/bug-3300-joining-hosts-time-out.md) | **open** |
| 3301 | [a newcomer's routes get silent feeds closed](bugs/memory/bug-3301-newcomer-closes-silent-feeds.md) | **open** |
| 3302 | [peers that only withdraw routes are closed for growth](bugs/memory/bug-3302-withdrawals-count-as-growth.md) | **open** |
| 3303 | [with crowded slots, a drain or one restart ends every session](bugs/sessions/bug-3303-reads-search-a-crowded-slot.md) | mended |
| 3320 | [a drained link kept its IPv6 topology's cost](bugs/igp/bug-3320-other-topology-revives-a-drained-link.md) | mended |
| 3321 | [an external copy of a loopback undercut its intra-area route](bugs/igp/bug-3321-external-copy-undercuts-a-loopback.md) | mended |
| 3322 | [GoBGP keeps routes that are withdrawn beside one that it cannot read](bugs/families/bug-3322-gobgp-keeps-withdrawn-routes.md) | **open** |
| 3323 | [five valid routes reset ExaBGP despite `software`](bugs/families/bug-3323-valid-routes-reset-exabgp.md) | **open** |
| 3324 | [a dead PE's BGP-LS route for peer engineering froze all costs](bugs/igp/bug-3324-peering-routes-freeze-the-igp.md) | mended |
| 3325 | [hung RPKI caches outlast `startup_wait`](bugs/rpki/bug-3325-hung-caches-outlast-the-wait.md) | **open** |
| 3340 | [`upgrade check` takes every serving node past its memory budget](bugs/upgrade/bug-3340-check-outgrows-the-budget.md) | **open** |
| 3341 | [with hundreds of export policies, no hand-over ends](bugs/upgrade/bug-3341-many-policies-bar-a-hand-over.md) | **open** |
| 3342 | [`upgrade run --allow-differences` succeeds, and the new cluster closes its clients](bugs/upgrade/bug-3342-allowed-differences-close-clients.md) | **open** |
| 3343 | [after a hand-over beside slow clients, one death or one more feed closes them](bugs/upgrade/bug-3343-backlog-closes-clients.md) | **open** |
| 3344 | [an appended certificate authority is ignored after a missing line break or a byte order mark](bugs/access/bug-3344-appended-authority-is-ignored.md) | **open** |
| 3345 | [a healthy shadow suspects its own nodes, and a hand-over then skips their check](bugs/upgrade/bug-3345-shadow-suspects-its-nodes.md) | **open** |
| 3346 | [a hand-over goes to a cluster in which most nodes have no uplink](bugs/upgrade/bug-3346-hand-over-without-uplinks.md) | **open** |
| 3400 | [a dead PE stayed best while the kernel's table grew](bugs/igp/bug-3400-growing-table-hides-a-dead-pe.md) | mended |
| 3401 | [a removed node's metric decided best paths for good](bugs/igp/bug-3401-removed-node-keeps-its-cost.md) | mended |
| 3402 | [a cost rose above a sound node's metric for good](bugs/igp/bug-3402-cost-rises-above-the-nearest-node.md) | mended |
| 3403 | [the failure of one node's link moved best paths if it had come up late](bugs/igp/bug-3403-late-link-lets-one-node-move-paths.md) | mended |
| 3405 | [under a hook, a drain towards a node that peers did not reach ended BFD sessions](bugs/ingress/bug-3405-deaf-target-outlasts-bfd.md) | mended |
| 3410 | [a shown file put an older prefix list and password back](bugs/changes/bug-3410-shown-file-undoes-a-newer-list.md) | mended |
| 3411 | [a short trial that lapsed kept a mistyped TCP-AO key](bugs/changes/bug-3411-lapsed-trial-keeps-a-mistyped-key.md) | mended |
| 3412 | [a rollback over a command of 0.3.0 undid none of the files' orders](bugs/changes/bug-3412-rollback-over-an-old-command.md) | mended |
| 3420 | [the drain of an eBGP customer was refused](bugs/maintenance/bug-3420-drain-of-a-customer-refused.md) | mended |
| 3421 | [neither session of a dual-stack router could be drained](bugs/maintenance/bug-3421-drain-of-a-dual-stack-router-refused.md) | mended |
| 3422 | [with lagging clients, a drain threw a finished answer away](bugs/maintenance/bug-3422-late-round-drops-the-answer.md) | mended |

Cases 2010, 2011, 2070, 2102 and 2141 name no bug. They test [editing peers](editing-peers.md), [key chains](key-chains.md), [counters](counters-and-ages.md), [placement](placement-by-group.md) and [slow readers](slow-readers.md).
Nor do 2300 to 2303, 2320, 2340, 2341, 2360, 2361, 2440, 2480, 2520 and 2521, which test history, tokens, syslog, drains, `local_as`, further addresses, the steering hook, the kernel's IGP, joiners, path ids and VPN floods.
[Doubts that were tried](doubts.md) have a page of their own.
