# Doubts that were tried

## A flood by one who can read sequence numbers

A peer flooded 1 and 300 sessions of its own with the right numbers, while blind forgeries made twenty bystanders count as flooded (`flood_with_known_numbers`). At up to 250,000 packets a second no bystander lost its session.
A test of a door did show that they could be stopped, which is [bug 120](bugs/ingress/bug-120-flood-with-known-numbers.md).

## Advertisements of what a client already held

An outside checker counted 9,208 and 29,527 at Kestrel's size, and all of the first came in phases with no fault of a node. Three nodes with 12 clients and no fault gave 1,381 while full feeds came in, and none, twice, when the same feeds had no MED.
With MED, a new path can make an earlier winner the best again. If a big pass has left that route out, the next does not know which decision the client has, and sends the newest. So two changes were merged into one UPDATE where one
reflector would have sent two, and the lab's checker allows just that. Some 3,700 came in phases with both churn and a partition, where a backup that comes and goes does the same; we did not trace those one by one.

At c85a542 the count in the workload with partitions was about a million, nearly all while feeds and clients returned together. We traced that with four nodes, 100 clients, 60 feeds and 300,000 prefixes.
With no MED there were none. A build that wrote down each decision and each pass had 29,377 in one run. **For every one the log held a decision that went elsewhere and came back**, and the pass was one after
a pass that had left something out. The node whose whole log we read never had one decision twice in a row. So no promise is broken: one reflector would have sent both changes, and P1 forbids only UPDATEs where no route changes.

Decisions came back as often at 5a9fe9b, some 500 times in that phase. What rose is how many of those a client gets merged, as passes span more of the log: 184 entries at the median against 38, in one run of each.
At this size the step comes with 151a0cf, a part of [bug 86](bugs/flow/bug-86-blind-acks.md)'s fix that changes how output is paced. We did not trace how it lengthens passes, nor repeat this at Kestrel's size.

| in that phase | runs | repeats | all advertisements, in millions |
| --- | --- | --- | --- |
| 5a9fe9b to the commit before | 14 | 180 to 1,591, but 4,184 to 7,773 in three | 55 to 59 |
| 151a0cf to 1a380d6 | 10 | 3,959 to 28,318 | 45 to 52 |

So clients are sent a tenth less in all, and the phase took 2.8 to 3.3 s where it had taken 3.8 to 4.7.

## Only one door of a node is probed

We lost one peer's flow at a node's second door, which no probe visits, with six doors on three nodes. Its session had that door [tried elsewhere](bugs/ingress/bug-33-door-deaf-to-peers.md) and went on, even with a hold time of 3 s
(`a_trial_of_a_door_is_quick_enough_for_a_hold_time_of_3_s`). A port cannot tell its doors apart, as all their packets are for the service address, and every door is announced four times a second.

## A hold time of 3 s

The slow remedies are those for large packets that are lost between nodes, and the trial of a door. `testing/cases/short_hold.py` tries them under `link` with a hold time of 3 s, on three and on seven nodes.
No session ended, and the longest silence was 2.5 s. Of 100 partial seeds with that hold time, one under `link` lost a session, which was [bug 127](bugs/ingress/bug-127-fault-as-a-door-moves.md). Under `routed`, peers need 9 s.

## What bugs 50 and 51 left

A false alarm inside the Adj-RIB-In was planted on real processes, first on the owner and then only on its standbys, which so sent `Order::Unparsed`. Each time the session was reset, nothing was quarantined, and
the third session stayed. That is what P6 promises for a panic there.

A faulty edit in a term with a condition still has the routes blamed. We left that: to export it looks exactly like a peer that has found a faulty term, and P6 says that the routes pay then. It was not run.

## Bounds that the fixes added

We listed the fields of every collection that was added since e0e26f4, and held [the bounds](bounds.md) against the constants, where a figure is one. Each such collection is limited by the nodes, the shards, the
sessions, the configuration or a constant, and the page now has those that a peer can fill. What did pass the budget became bugs 114 to 116. This was reading: no run filled each of them.

## All of export's troubles at once

A variant of the model of export, which we did not keep, drew for each seed some of these: closing passes over few shards, deferred withdrawals, shared encoders, VPN routes, little room for plans or history, sweeps, quarantines,
offers that are turned down, and takeovers from the last cursor that was journalled. It checked that no route goes back, that no last path goes early, and the tables at the end, but not repeats.
Of 4,300 seeds only those with a quarantine failed, which became bugs [139](bugs/containment/bug-139-filter-during-a-quarantine.md) and [140](bugs/containment/bug-140-deferred-across-a-release.md). With those mended, 3,100 more passed.
It had no changes of import rules, so a quarantine during such a change has only been read.
## The way in, from a peer's bytes to the shards

A second reader followed input through the journal, new copies, replay, restarts and reads, and found bugs 144 and 145. The doubts below were settled by reading, with no test.

- A checkpoint counts as reached when a channel ends or a deposed owner's routes are dropped. But the word of that waits for the same view, so the slot has stepped down before it could record `Fed`.
- A peer is disabled and let in again while its owner is dead, so its session survives. Shards of the old version still import its routes, and no read for the new one is answered while the Cease is pending.
- A read that is taken for a later one needs a slot that was not waited for. That has no owner in service, and gets a new epoch when it returns.
- A shard drops an evicted peer's paths before the session has ended. The order is repeated for as long as the session is listed.
## What a route means on its way

A second reader held the codec, import, ranking, update groups and policy against [the standards](../docs/standards.md), and found bugs 146 to 148. The rest was only read, and nothing was found in: the merging of AS4_PATH, the room that
a set leaves in a message, what an update group's fingerprint and sharing class leave out, sets that differ only in their IGP cost or router id, lists of locations that are left out of a decision, and changes of a label alone.

Two things were left, as no promise is broken. An IPv6 next hop for IPv4 is taken only from a peer that also offers RFC 8950. Internal attributes are stopped on the way in from eBGP, but go out to it unless policy removes them.
## The log, the disks and the commands, read once more

A second reader looked for a confirmed change that is lost, and for a second cluster. This was reading, and no test was written for any of these.

- A rollback that no disk took shares the stamp of what it replaces. Founders may find either, but it is reported as unsaved, and a trial that comes back is rolled back again.
- A node forgets the number of a founding that failed when it joins a running generation. That number never ranked a record.
- A removal is confirmed by a majority of the old list, which may be the removed nodes alone. The rest then still have the old list, and found nothing without most of it.
- A submission that has timed out, or whose entry a snapshot skipped, can take effect later. Its answer says so.
- The age of a trial is taken only from hellos with the same stamp and version, so a drain or a snapshot does not set it back.

Two more were tried later, and became bugs [161](bugs/maintenance/bug-161-drain-of-a-node-that-is-down.md) and [162](bugs/changes/bug-162-version-used-again.md).

What is shown of peers and routes while they move did give bugs 152 to 155.
It had no changes of import rules, and released every quarantine in the end. A second reader added such changes and lasting quarantines, and found [bug 158](bugs/export/bug-158-displaced-in-mid-pass.md) where nothing is released.

## Between threads, and between nodes

A second reader followed the hand-overs inside a node, the channels across a new connection, a node's return and a new generation, and found [bug 165](bugs/health/bug-165-request-of-an-earlier-generation.md). The rest was only read.

- Deciding may see a Loc-RIB that was emptied under a later view than its own. Whatever it makes of that is a proposal of a tenure or a generation that has ended.
- A connection that is replaced, also by an older one, makes both ends send again. The log's lane may drop a message without a break, but its senders repeat.
- A failed parser discards changes that were not fed. A checkpoint that passes them is recorded behind the session's end, and a barrier waits until that end has committed.
- What a full queue drops is a packet, a piece of a copy that is asked for again, or a report that is repeated.

One was left untried, for want of a way to bring it about. A joiner that is dropped and named again within one snapshot of the log might be sent a batch out of turn, at which its process ends.
One was left untried, for want of a way to bring it about. A route's path ids are replaced under guard, so a false alarm that fell between freeing the old and storing the new would leave them dangling.
Another, about a joiner that is dropped and named again within one snapshot of the log, became [bug 190](bugs/health/bug-190-joiner-misses-being-dropped.md).

## The links, and the program's other threads

Doubts about the start and the API gave bugs 184 to 186. The rest was only read, and nothing was found in: the keys, numbers and sockets of heartbeats, the hello and whose name it proves, a caller that is removed during its handshake,
the framing of a connection, the order of a save's writes and syncs, a save that fails or is stuck, signals before and during a stop, the mailboxes, the log's queue, and the watchdog's main loop. Of three doubts, the first and the last were not tried.

- The kernel's limit on a silent connection probably also ends one whose reader has taken nothing for 5 s. Such a reader is out of service by then, and both ends send again.
- A saved file that could not be read for a passing reason counted as an empty disk, and was then replaced. That is [bug 197](bugs/bootstrap/bug-197-unread-disk-overwritten.md).
- A summary asks the nodes at slightly different moments, so a session that moves just then may be counted twice.

## TCP and the frames

Reading these for lost or altered bytes gave bugs 166 to 168. Only read, with nothing found: overlapping and reordered segments, SACKs, numbers that wrap, a FIN with data or beyond the window, the bytes of probes,
what a successor is given, the offloads of lone and detoured frames, fragments, IP options and TCP-MD5. Of three doubts, the last has not been tried.

- A peer that calls again from the same port while its reset is put off, as the slot moves, is [bug 177](bugs/sessions/bug-177-reset-lost-in-a-move.md).
- A stray SYN replaces the peer's initial number in a handshake that has not ended. At seven distances from the real one, that call established no session, and the next was answered
  (`a_stray_syn_in_a_handshake_establishes_no_session_at_the_wrong_offset`). It costs that call, which may wait for the peer's own timer.
- Without timestamps, a segment that is delayed while its peer sends another 4 GiB looks new. Our own queues keep one for seconds at most.

## Changes of the configuration other than policy

A second reader held each kind of change against handshakes, records on their way, restarts and takeovers, and found bugs 173 to 175. Only read, with nothing found: what begins a policy version when roles, families, the router's
identity or IGP costs change, ADD-PATH and VPN routes across such a change, End-of-RIB and refreshes in a pass that is given up, hold-downs across a rollback, and `graceful_restart` turned off while a peer restarts.

Could a new owner list a session with a changed role, or leave it out, and then die before its Cease is in the journal? If the change were undone, the shards would refuse or lack that session's routes.
It cannot: the list follows the replay, which waits for that Cease to commit (`a_new_owner_lists_no_sessions_until_those_that_a_change_ends_have_ended`).

## Seeds that had never been run

The simulator ran seeds 100000 to 109999 on ee09c2a, which is 63 hours of its time. None failed. Nor did any of 200000 to 209999 on bc80388.

## Long runs, and what had not run since the fixes

All of this ran at ee09c2a, on a busy machine. `chaos` and `soak` had four cores each, and were cut short by lowering `repeat`.

| | |
| --- | --- |
| `chaos`, seed 2, for 15 of its 60 minutes | Passed, with 286 million advertisements checked and no session lost. Memory peaked at 104 MiB half-way, 107 after the faults and 119 after the last `peel`. |
| `soak`, 18 of its 40 rounds | Passed, and the latest route took 0.30 s. Memory peaked at 112 MiB half-way, 118 after the churn and 132 after the last `peel`. It was still rising by about 1 MiB a round, as in [earlier runs](chaos.md) of that age. That is close to the limit of 1.2 times, but the whole of it [passed later](outside-check.md#long-runs-and-variants-at-bc80388). |
| `starved`, `switch-reboot`, `partition-sixteen`, `apart` on one machine, `try-package.sh`, `try-systemd.sh` | Passed. |
| `far-clients` | Passed. On four cores the far peer's table took 3.2 s to come in, as [before](far-peers.md), where the target is 2.5 s. |
| `try-upgrade.sh` | Passed, but only between two builds of the same commit, as no earlier release links with this one. |
| `reimport` | Failed: [bug 99](bugs/export/bug-99-marks-beyond-their-budget.md). |

**The delays of 4.5 s in `chaos`** did not come again, so they are still unexplained. The latest route took 1.47 s. All four delays of over 0.9 s followed the cut of a node's link to the peers,
and none of over 0.25 s came more than 3 s after a fault or a repair.

**[The four failed rolling restarts](replay-buffer.md).** At 4ed5ed3, five nodes with 60 feeds shared four cores with twelve busy loops. A roll then outlasted 20 s of churn, which the lab counts as a failure, and broke no promise.
With 45 s of churn, five rolls passed, and the longest pause was 0.56 s. That is a likely cause of the four, whose output is lost.

**Pairs of events.** `meetings` held for 75 more rounds with other seeds and sizes, and the audit's `three`, `five`, `rules`, `storm` and `hasty` with seed 2. `overlaps` adds pairs and a stricter record, and found bugs 124 and 125.
`sleepers` sets stalled clients against sweeps of tombstones, and found bugs 110 and 123.

## Shards and the Loc-RIB

Reading these for lost routes and wrong answers gave bugs [150](bugs/changes/bug-150-change-outlasts-its-path.md) and [151](bugs/sessions/bug-151-session-ends-in-its-replay.md). Two random tests were written for it, and not kept.

- The model of the decision got more actions: a review with no room to decide, new locations and numbers of paths while shards keep the old ones, barrier reports, and evictions. Three variants passed 30,000 cases each.
- Walks of some 20,000 steps had three peers change one prefix through delayed feeds, while its shard was read again and barriers ran. They were checked against what had been acknowledged: no gap, also behind a hidden backup,
  no step back, and the right table. Without the fix of bug 150, 22 of 1,650 failed. With it, none of 43,538 did.

Only read, with nothing found: reads and barriers while slots move, what begins a policy version, the pieces of a copied Loc-RIB, the reuse of the ids of sets, decisions and entries, the barrier's short number, and evictions.

One doubt was not tried. A session that we close at once, for a limit, for memory or by `peer clear`, may have acknowledged input that is never parsed, and voids no barrier. If that input had a prefix's only path,
and another peer's came just before the close, a withdrawal might overtake that one.

## Changes of update group in quick succession

Reading the session's side of export gave [bug 169](bugs/export/bug-169-skipped-export-rules.md). Two random tests were written for it, and not kept.

- In the model of export, five peers changed policy, location and number of paths some 240 times a run, half of the time back to what they first had, with refreshes, takeovers and copied tables in between. Of some 1,800 seeds one failed.
  A peer that had never been sent a route moved to a node that was behind, and its cursor claimed to have come further than its first pass. The model lacks the floor that keeps a real owner from serving then.
- Changes of export alone were mixed with overlapping changes of import, refreshes, copied tables and lost rules, for a peer that takes one path. No route leaked or was lost in 1,741 seeds, and all tables ended right.

Only read, with nothing found: wants and offers around a refresh, cursors that move unrecorded, the floor for a peer that reconnects, and locations or numbers of paths during a change of import.
A second reader tried the doubt that was left, about sessions that we close at once with input unparsed. It is [bug 160](bugs/sessions/bug-160-cut-off-with-unparsed-input.md).

## Every way in which a session ends

Each was read for acknowledged input that it could drop. A collision, a restart that runs out and a peer that comes back as another router all wait for the input, as do resets and both hold timers.
The others are sorted by cause in bug 160, which also settles the doubt about a slot that moves twice in one question.
## Whom a node closes for memory

A second reader went through `node/src/memory`, and found bugs [181](bugs/flow/bug-181-room-lost-in-a-dip.md), [182](bugs/health/bug-182-work-excused-again.md) and [183](bugs/memory/bug-183-slow-reader-paid-for-others.md).
Only read, with nothing found: the order of groups, entries and addresses, oversized paths in joint decisions, a budget that changes, accounts that close and open again, the repeating of an eviction, ranges,
and which laggards are given up. No rule for the budget names anybody while half of the share is free.

Output for peers that keep up has no payer. Beyond export's share, only a session with next to nothing to send gets one more chunk. We tried it at 1a380d6 on three nodes of 256 MiB,
with 400 clients that each had an export policy of their own and read 250 KB/s. With 6,000 and 18,000 routes of 850 bytes, `show cluster` put routes at up to 111% and 134% of their share, as a node's own chunks count there and in export's.
No session ended, and no node passed 213 MiB. With 480 clients and 36,000 routes the feed was closed for its growth, and no node passed 223 MiB.
A table that fits without the clients was closed too, which is [bug 198](bugs/memory/bug-198-output-closed-a-feed.md).
Tests of what a census takes for work gave [bug 199](bugs/memory/bug-199-flood-during-a-copy.md), and a further hole in bug 182. The last mends of bugs 181 and 183 were read again, and nothing was found but bug 198.

## Steering and BFD

Reading these gave bugs [179](bugs/ingress/bug-179-gateways-in-another-order.md) and [180](bugs/sessions/bug-180-patience-by-the-wrong-hold-time.md). Only read, with nothing found: BFD's states, polls and timers, and forged packets before and after it is up;
the uplink's timers and its changes of configuration; the carrier's marks across lost messages and restarts; the policers; keys, replays and dismissals of probes; and the trials of doors.

Two more doubts ended a session in the simulator. A rack that had lost IPv6 could not be accused over IPv4, which is [bug 200](bugs/ingress/bug-200-rack-without-one-ip-version.md).
A fault that begins just as two other racks come back is part of [bug 131](bugs/ingress/bug-131-lone-peer-after-a-futile-trial.md#a-third-rack).

## The fixes of bugs 139 to 171 together

Three doubts became bugs [187](bugs/containment/bug-187-freed-block-after-a-false-alarm.md) to [189](bugs/export/bug-189-pass-outlives-its-rules.md).

- `rib/src/export/tests/together.rs` runs real shards, a Loc-RIB and export under changes of import and export, quarantines and releases, ended sessions, stalls, refreshes, closing passes, sweeps and copied tables,
  with and without path ids. It checks the rules of each announcement and the tables at the end, and gaps in routes that all rules send, but not repeats, and only export hears of its quarantines. With bug 189 mended, 4,000 seeds passed.
- That model first lost withdrawals, as its log began with a decision: a pass that looks again at all after index 0 skips the tombstones, like a first one. A real log's first entry is its founding.
- A late report of progress names no generation. After one from the last generation, a node whose worker stayed stuck still ended out of service, and came back once that ran
  (`a_late_report_of_progress_vouches_for_a_stuck_worker_only_for_a_while`). That a node which it lets in too soon sends nothing until its table is whole was only read.

Only read, with nothing found: changes that are held back across a false alarm and a first review, the wait of a slot without a session's routes against its barrier, and a filter by community during a quarantine.

The repeats that `overlaps` found for clients that stall in their first table need no fault. They are [bug 195](bugs/export/bug-195-given-up-pass-is-sent-again.md).

## Errors that pass, in the program around the core

Five became bugs [201](bugs/sessions/bug-201-failed-call-not-made-again.md) and [202](bugs/changes/bug-202-success-after-a-failed-write.md), and a sixth became [204](bugs/changes/bug-204-no-thread-for-a-change.md).

- A limit of the control group that cannot be read at the start counts as none, and the log now says so. The heap thread now tries again after a failed read. Neither was tried on real processes.
  READY is sent to systemd once. That `config diff` noted the version before it printed is [bug 390](bugs/previews/bug-390-unprinted-diff-counts-as-seen.md).
- Only read, with nothing found: a failed `accept` on any listener, a link that cannot be registered, errors on packet sockets and uplinks, each step of a save, and a `FILE.version` that cannot be read or written, which counts as a missing or older one.
## A fast link whose way grows

In the model of [bug 135](bugs/flow/bug-135-queue-taken-for-distance.md), a full link of 1 Gbit/s whose round trip grew from 0 to 100 ms stayed at 15 Mbit/s. Its echoes each covered a burst, so its flight probably never got small enough to tell the new distance.
That may come only from the model's turns of 1 ms. It was not tried in the simulator or with real processes.

## Around the fixes of bugs 210 to 337

These earlier suspicions were tried.

| suspicion | what came of it |
| --- | --- |
| A cluster of one stays down with a draft in its file. | It does: the rest of bug 221. |
| `config confirm` can confirm another's trial. | It could: bug 215. |
| systemd restarts a node that was stopped before it was ready. | The unit now forbids that. It was not run. |
| SIGTERM skips the check of memory. | Bug 323. |
| A listing goes on from a stale table. | Not shown, but for bug 261. It led to bug 316. |
| After two restarts the cluster waits 30 s to form. | It did, and that is mended with bug 216. |
| Needless withdrawals after a takeover. | Bug 338. |
| A last copy's holder goes in and out. | Bug 327. |
| A capped range after a restart; a hold-down that never committed. | Bug 310. The second did not show in 30 tries. |
| Loss in bursts, pruned attributes, RFC 6608's byte; GoBGP's crash. | Bugs 313, 314, 312 and 311. |

Not tried: pinned tombstones as growth;
the cost of long `remove_community` lists and of `PathIds::number`.

New leads, which were only read or seen once:

- What the files of bugs 216, [230](one-cut.md#what-is-left), 243, 245 and 294 say is left.
- A rollback of a change of the nodes needs room on the disks.
- An honest peer that changes a flapper's prefix may be held with it. Holds were not tried with over 64 flappers, on 16 nodes, or while all copies of a session are lost.
- `Missing` may be wrong across an upgrade and back (213). The test `a_stall_where_all_links_lose_a_tenth_…` passes only on its own seeds.
- Steady markers may switch off the pacing of sweeps.
- IPv6 next hops for IPv4 are refused from a peer that does not itself offer RFC 8950. Expressions have no back-references, unlike FRR's.
- `dump mrt` needs a folder that it can write.
- `history.py` only counts needless withdrawals, and repeats with path ids or after a change: there were 147,000, 29,000 and 19,000 in 5.9 million messages. With `STRICT=1`, three runs of four failed for repeats.
- A cursor that a quarantine has touched is never relieved of a closing pass.

At `fdf569ef` an independent tester ran `history.py` on 32 fresh seeds, with no failure, and saw each of its checks fail when spoilt. A checker with packet capture passed 17 runs of 19, and the two others had repeats in a change.
No route was lost, none stepped back, and no session ended. That was on three and five nodes, without floods, losses of power, TCP-MD5 or VPN routes.

## What the commands answer

Leads about the commands became bugs 382 and 386 to 391. These did not show on real processes:

- A rollback of a `node add`, on four nodes at 76% of their share, was refused for memory, also with `--force`.
- `undrain` is judged only for memory, since [bug 419](bugs/maintenance/bug-419-zones-set-while-a-node-is-away.md). Before that we undrained a node that got none of the router's packets while a second of three had the same fault, with doors and under `routed`, and one at 88% of the share. No session ended.
  A node with a smaller budget than the others was not tried, nor `node add`, of whose node nothing is known beforehand.

Two more showed, and are mended: bugs [421](bugs/answers/bug-421-follower-misses-a-silent-node.md) and [422](bugs/bootstrap/bug-422-lone-survivor-claims-most-disks.md). Two others showed, and break no promise:

- With both `STRATUS_API` and `STRATUS_SOCKET` set, a command is refused if the port cannot be reached, as the two cannot be compared (402). `--socket` alone works, and the error now says so.
- `peer disable --no-wait` is refused by a node of `c5913ee`, which names the option and changes nothing. Without it the command works, and so does `cluster stop`. Later nodes take it.

A rollback is not refused for a node that would lack a gateway. We rolled six nodes back to a first file in which three had none for IPv6. The command said `May end`, those three lost their sessions to the others, and none of 64 ended.

## Leads about export

| suspicion | what came of it |
| --- | --- |
| Over 1 MiB of deferred lines puts a marker off for good. | [Bug 405](bugs/restart/bug-405-hidden-flood-keeps-end-of-rib-away.md). |
| Markers do not wait for a prefix that the quarantine withholds. | True in `end_of_rib_waits_for_the_path_that_replaces_a_quarantined_one`, and mended. It holds on real processes (`marker_waits_for_the_quarantine`). A marker still does not wait once it is hastened, or for over 512 KiB of such lines, which is [bug 437](bugs/containment/bug-437-marker-precedes-many-quarantined.md). |
| A decider that rejoins takes old sessions for new ones. Provisional decisions with ADD-PATH or locations. | The search of changes now has all three, and found nothing. By reading, a session that is taken for new only has its shards read again. |
| `node add` in the middle of a change. | Twice on real processes, while import and export of 600,000 routes were swapped together. Three clients saw no leak and no withdrawal, and ended right. |
| `settle.rs` announces only one new path id before it withdraws the old ones. | It does, and the next pass sends the others. The peer is never without a path, which is what I8 asks, and `export/tests/slow.rs` judges that. Left as it is. |
| `follow_release` joins spans across gaps. | Only read: it joins as every other caller does, across a gap only beyond 256 spans. That would end the session, and send nothing wrong. |
| Two paths with one next hop swap ids while a shard moves. | Only read: they can, if both change (254). Each announcement replaces the other path, so none is lost or stale. To end it, a decision would have to carry its peers' ids. |
| What [one cut](one-cut.md#what-is-left) leaves. | Only read: both cases delay a withdrawal, and send nothing wrong. |

## Around the fixes of bugs 255 to 376

The fixes' own files say what is left of them. These remainders were tried on real processes:

| remainder | what came of it |
| --- | --- |
| An outage that leaves some peers in reach (289); a node that started while a feed was away (293); the wait for a Cease after a takeover (298) | Each showed, and is mended. |
| A feed that returns after a node has died | It is closed at 91%, which is bug 205. |
| Forged resets in the replay buffer | It showed, and is part of bug 249. |
| `PATH_CHARGE_BYTES` | It showed as bug 410, and is mended. |
| A reader without a closing pass for 36 s (291) | Not shown, in one run with twelve readers at six paces. By reading, it takes two ordinary passes within 5 s, one on each side of the stalled client's withdrawals, and then a closing pass of over 36 s. |
| Our hold timer 10 s after a takeover | Not shown, with 18 churning peers in six takeovers for the fault of bug 281. |

An eviction goes by address, as P6 says. It can meet a peer's new session only in the 3 s for which the old connection may outlast that, and was not tried.
A tester saw laggards given up one every 50 ms. That may be right, if each needed the same tombstones, and was not traced.

These leads of the failure detector were tried on real processes.

| lead | what came of it |
| --- | --- |
| A drained leader that is elected again and again | It showed as bug 394, and is mended. |
| `MODE=once damped_last_copy_times_out` | Both sessions that end have all their copies on the three nodes behind the fault, which outlasts their hold time. P1 does not cover them. |
| All `on_link` peers are dead or away during a fault (282) | No session ended in five runs. The faulty node did get its work back until a peer was heard, which can keep new peers out. |
| `steering/near.rs` asks for the lowest addresses first, and those may all be dead | Not shown with 100 dead and 60 living peers, in three runs. Probably the sessions that move ask for their own peers, whose answers count. |
| A cut cable with two nodes and no gateway | Not shown, from either side. |
| A flapping cable under `routed` | Not shown in eight runs, with periods of 0.4 to 5 s, six of them with no probes. |
| `Detour::is_sought` sticks | It does not. Dead peers with hold times of 3 and 8 s went after 7.5 and 18 s, within the promised bound. |

These have no test yet, and were only read:

- A hung copy's two minutes begin again with each leader (331).

Near the end of these fixes an independent tester ran `history.py` on 43 fresh seeds and three other checkers 17 times, under faults. No session or route was lost, and none stepped back.
Ten further runs of eleven failed for repeats alone: seven with two changes a second, where prompt clients got a few too (bug 195), and three for slow ADD-PATH clients, some of whose repeated paths were under a second old. The earlier programs do both.

## Around the fixes of bugs 377 to 420

At `8aa0b049` all 217 older cases that were run passed. Near the end of these fixes an independent tester ran `history.py` on 54 fresh seeds, with 514 faults and 792 changes, and other checkers over 40 times, on three and five nodes.
No session or route was lost for a fault that the promises cover, and none stepped back. Four runs failed. One killed two nodes of three, and two had repeats for slow ADD-PATH clients (195).
In one an end marker lacked routes just after a change of *import*, which reaches the shards one by one. The earlier programs do the same, and that led to [bug 425](bugs/export/bug-425-first-table-of-old-import.md). Kestrel's size, floods, zones and real routers were not in that check.

Nobody but their authors has aimed at the fixes of 325, 394, 396 and 416, the end of nominations (280), or the markers' wait for the quarantine.

New leads, which were only read or seen once:

- A slow ADD-PATH client waited 101 s for End-of-RIB under faults and an export change every 2 s. It is not bounded while the changes let hidden routes through ([bug 373](bugs/restart/bug-373-end-of-rib-follows-old-rules.md)).
- A foreign disk from a cluster of two, beside a removed node that still ran, founded rivals in random runs. That is [bug 424](bugs/bootstrap/bug-424-removed-node-joins-a-spare.md).
- A spare whose bench had removed a node, and which knows only one member, stays `joining`, and the cluster is not `settled` until it is wiped or stopped. It refuses the state for its secret, as a member must that hears a removed node.
- 256 generations leave a gap in a lineage, as protocol 6 does (413, 417).
- A peer that sends backup paths and withdraws them can then fill 83% of the share, where it was 79% (410).

These were then tried on real processes:

| lead | what came of it |
| --- | --- |
| `peer clear` of a source has the next winner closed (399) | It showed as [bug 423](bugs/deciding/bug-423-clear-lets-heavy-paths-win.md). |
| Racks on trial count as sound for a drain (256) | It showed as [bug 434](bugs/maintenance/bug-434-drain-to-racks-on-trial.md), which is open. |
| Slow readers keep a drain refused (393) | 260 did, in four tries over 36 s. The refusal was right: `--force` went through, and 29 were closed. |
| Three zones of two are refused needlessly (385) | They were not applied on nodes that were 43% full. `8aa0b049` applied them, peaked at 48% and closed nobody. The forecast takes a node to hold all its old and new copies at once, which is a bound. It stays, as releases that link must refuse alike. |

## Around the fixes of bugs 421 to 455

Testers attacked these fixes and found six regressions, of which one is open in part (455). Two fixes were undone, as sessions ended for them (441, 446). Nobody attacked the last change for 455, or the mends of 447 to 450 beyond their finders' runs.
Each fresh attack has still found new bugs, so the search is not over. These leads were only read, or seen once:

- Stalled clients may hold all the room for awaited routes, so that others' closing passes begin again (435). `settle` copies that list in every round.
- With 150 update groups and a million routes, clients were right 22 s after a change. More groups may pass 30 s.
- With 255 locations, a peer that sent 64 paths to each of 2,400 prefixes kept others stale for over 30 s. That may be bug 80.
- With the fault of bug 401 on five nodes, 17 of 40 IPv6 sessions with a hold time of 3 s ended before the remedy. In four trials a new peer did not get in while a port dropped TCP beside a drain or a restart.
- Hostile peers that stall on purpose took no node out once detours had lost their budget (438), but they did not manage to fill the links either.
- A takeover applies a changed `tcp_mss` to old connections. Repeats of an unknown Prefix-SID TLV stay, and `rt:*:*` is refused.
- A refused `apply` hides `Missing` for 10 s, or longer if its keeper dies just then (426). A node that hangs and is killed within 12 s may lose events without a word (421).
- A whole dump to `/dev/stderr` still replaces a file that is open for appending (449), and an error still quotes a password after `password =[` and a line's end (450).
- One first start logged that a node was not in the configuration, and then formed the cluster. One random run of the operator's procedures reported a step back, which was probably its harness, and was not repeated.

**Not searched:** the web page beyond reading it, output of the real `bgpq4`, GoBGP as a restarting source, the quarantine by anyone but its authors, mixed releases after nodes were reordered,
and anything on separate machines or real switches.
