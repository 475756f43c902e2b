# What the fixes cost

Each `bug-*.md` has its own cost. This is the sum, from `e0e26f4`, before the first of them, to `1111831`, to `bee826f`, and to `74597fd`, which has them all.

## Speed

The two commits took turns on an otherwise idle virtual machine with 32 processors (AMD EPYC), three times each, with no run to warm up.
Each ran `kestrel` and `kestrel-kill` under its own lab, with the default seed. The older lab takes the kernel's congestion control, which was BBR, so the
newer had `STRATUS_LAB_TCP=bbr`. All twelve runs passed, no session was lost, and no death had a healthy node taken out.

| median (range) | `e0e26f4` | `1111831` |
| --- | --- | --- |
| `kestrel`: `load`, s | 5.46 (5.37 to 7.68) | 7.79 (7.56 to 8.39) |
| `join`, s | 2.00 (1.84 to 2.11) | 2.41 (2.23 to 2.50) |
| p99, skewed burst, ms | 39 (27 to 44) | 47 (42 to 72) |
| p99, even burst, ms | 50 (49 to 67) | 38 (37 to 72) |
| `withdraw`, s | 7.76 (6.69 to 7.78) | 8.16 (7.19 to 8.90) |
| `announce`, s | 6.27 (5.08 to 6.41) | 6.57 (6.56 to 6.66) |
| peak memory of a node, MiB | 298 (296 to 305) | 332 (331 to 334) |
| `kestrel-kill`: `load`, s | 5.44 (4.92 to 5.68) | 8.46 (8.03 to 8.47) |
| `join`, s | 2.08 (1.89 to 2.22) | 2.39 (2.35 to 2.59) |
| p99, a node dies, ms | 152 (119 to 154) | 171 (163 to 184) |
| fault p99 there, ms | 189 (171 to 205) | 215 (196 to 221) |
| p99, the leader dies, ms | 152 (152 to 195) | 170 (150 to 188) |
| fault p99 there, ms | 200 (196 to 228) | 202 (200 to 235) |
| longest takeover, s | 0.26 (0.26 to 0.32) | 0.29 (0.29 to 0.33) |
| `peel`, s | 7.30 (6.75 to 8.43) | 7.56 (7.51 to 8.19) |
| peak memory of a node, MiB | 296 (295 to 303) | 334 (332 to 336) |

The processors waited for the machine's host for 5, 139 and 40 s in the older commit's turns, and for 32, 37 and 42 s in the newer's.

These costs also showed in two earlier comparisons of the same kind, with `21ecc60` and `c85a542`. We have not traced them to single fixes.

- **`load` takes half as long again**, over the six of each commit: 8.2 s (7.6 to 8.5) against 5.5 s (4.9 to 7.7).
- **`join` takes a sixth longer.**
- **The p99 of a burst with a death is higher**, by up to a quarter. It varies as much from one comparison to the next.
- **A node takes about 35 MiB more.**

On this machine the newer commit misses [the target](../docs/performance.md) of 6 s for `load`, which the older meets by its median. Both miss that of 120 ms for the fault p99.
That is [bug 149](bugs/flow/bug-149-missed-targets.md). On another machine `load` took about 7 s at both commits.

### Again at `bee826f`

The same comparison, on a far busier host: the processors waited for it for 396 to 582 s in the older commit's turns, and 409 to 628 s in the newer's. So these figures can be held against each other,
but not against those above, and the percentiles say little. All twelve runs passed, no session was lost, and no healthy node was taken out.

| median (range) | `e0e26f4` | `bee826f` |
| --- | --- | --- |
| `kestrel`: `load`, s | 7.47 (6.97 to 8.80) | 11.08 (10.04 to 11.37) |
| `join`, s | 2.91 (2.66 to 3.02) | 3.42 (2.97 to 3.66) |
| p99, skewed burst, ms | 375 (84 to 387) | 288 (250 to 522) |
| p99, even burst, ms | 492 (130 to 2849) | 314 (273 to 349) |
| `withdraw`, s | 11.66 (10.89 to 13.25) | 11.16 (11.11 to 11.82) |
| `announce`, s | 9.65 (9.11 to 10.50) | 11.14 (10.61 to 11.64) |
| peak memory of a node, MiB | 295 (292 to 303) | 333 (331 to 334) |
| `kestrel-kill`: `load`, s | 6.42 (6.41 to 6.97) | 10.95 (9.69 to 11.09) |
| `join`, s | 2.63 (2.51 to 2.87) | 3.02 (2.90 to 3.21) |
| fault p99, a node dies, ms | 256 (185 to 388) | 224 (216 to 281) |
| fault p99, the leader dies, ms | 412 (374 to 903) | 416 (358 to 416) |
| longest takeover, s | 0.36 (0.36 to 0.37) | 0.35 (0.33 to 0.37) |
| `peel`, s | 13.75 (11.46 to 15.67) | 10.04 (10.03 to 10.32) |
| peak memory of a node, MiB | 296 (295 to 297) | 332 (331 to 332) |

`load` again takes half as long again, `join` a sixth longer, and a node some 35 MiB more. So the fixes since `1111831` add no cost that this can show.

### With all fixes, at `74597fd`

The same comparison on a quiet host: the processors waited for it for 5 to 58 s in the older commit's turns, and 5 to 16 s in the newer's. All twelve runs passed, and no death had a healthy node taken out.
We kept only the figures of `kestrel-kill`.

| median (range) | `e0e26f4` | `74597fd` |
| --- | --- | --- |
| `load`, s | 5.33 (5.05 to 5.49) | 7.89 (7.52 to 8.46) |
| `join`, s | 1.98 (1.85 to 2.02) | 2.24 (2.22 to 2.27) |
| p99, a node dies, ms | 120 (117 to 141) | 167 (156 to 171) |
| fault p99 there, ms | 168 (165 to 198) | 204 (188 to 221) |
| p99, the leader dies, ms | 140 (134 to 155) | 183 (174 to 192) |
| fault p99 there, ms | 188 (184 to 205) | 223 (214 to 224) |
| longest takeover, s | 0.28 (0.27 to 0.28) | 0.28 (0.21 to 0.28) |
| `peel`, s | 6.82 (6.72 to 7.37) | 6.91 (6.79 to 7.81) |
| peak memory of a node, MiB | 297 (295 to 301) | 333 (332 to 333) |

`load`, `join` and memory cost what they did. The p99 of a burst with a death is a third higher than at `e0e26f4`, where at `1111831` it was an eighth; the newer commit's own figures are much as they were then.

Later changes were not measured in this way. The files of bugs [200](bugs/ingress/bug-200-rack-without-one-ip-version.md), [205](bugs/memory/bug-205-work-passes-seven-eighths.md) and [207](bugs/flow/bug-207-restart-on-fallen-cards.md) have their costs.
The largest is that of 207: while a flood fills a link between nodes, a returning node can take twice as long to read its shards.

## Formats and the protocol

**A running cluster cannot be upgraded across these fixes.** The protocol went from version 4 to 5 and then to 6, and `oldest` is 6 too, so old and new nodes do not link.
[All must be stopped](../docs/upgrade.md), which ends every session. The disk's format went from 2 to 3 and then to 4.
Formats 2 and 3 are still read, but an earlier release takes a later format for a corrupt file.

| what changed in version 5 | how, and for which bug |
| --- | --- |
| the record, on disk and between nodes | a third number in the stamp (1); one more field each (19, 68); on disk, the nodes of the file (38) |
| hellos | the stamp (1); some ten bytes more (66) |
| heartbeats | two fields (16); a flag, also in the reply to a pre-vote (30); a flag, and two kinds of fault in the answer (31) |
| datagrams | a duration (31); a flag (76) |
| the log and the map | one more entry in each generation (1); `import_fingerprint` counts up (5); a fault and a flag (33) |
| the quarantine | new fields (8) |
| a piece of the Loc-RIB | eight bytes for each family (4); births and gaps (22) |
| a session's journal | new fields in the cursor (8, 22); the standby's new message (51); `SentEarly` (87) |
| the feed | a message for lulls (11); `Laggards` (22); `CapRange` (46); `SourceChanges` (53) |
| attributes, in the Adj-RIB-In and between nodes | a list of those that were dropped (15) |
| packets between nodes | a tenure before a detoured frame (20); two messages and a path (33); `Mark` and `Echo` (69) |
| questions between nodes | two new (3); one new, and a changed answer (18); a field in `Stats` (48); two changed (55) |
| the slot of a peer | another hash (78) |
| the API's JSON | a field in the statistics (48); a field in the answer to a stop (67); a key in the history (82) |
| the configuration | refused if it filters on attribute 3, 14 or 15 (15), or is too long for its memory budget (57) |

Version 6 reads the disks of version 5.

| what changed in version 6 | how, and for which bug |
| --- | --- |
| heartbeats | `silent_for` in the answer, and `is_clear` in the reply to a pre-vote (103); a probe of a dismissal (31); a tally of each link's last seconds (157); a scheduling delay at its whole length (136) |
| the record, between nodes | it goes in parts, by `Part` and `WantsPart` (126) |
| a session's journal | the addressee, and lists of deferred routes, also in the cursor (92); what was sent ahead (123, 133); `Macs` (127) |
| the feed | `Marks` and `Sent` (99); `Laggards` (100, 110); `CutOff`, with its cause (160); a frame's number can say "busy" (47) |
| packets between nodes | `Missing` (93); `Expiring` (131); a finished checksum for each segment in a bundle (168) |
| questions between nodes | `Abandon`, and what the answer to `Stop` means (105, 107); a field each in the statistics (27) and in those of memory (116); the answer to `Offers` (152, 153); `Peers` is gone (154, 155); the answer to `Stats` (185) |
| a session's marks of routes that were sent early | another hash (141) |
| the API's JSON | `silent_nodes` in an explanation (153); `time_s` and `if_time_s`, and a second number in `FILE.version` (162) |
| the configuration | refused if it takes ONLY_TO_CUSTOMER off while a group has a role (148), and a saved one is read as if it did not (184) |
| the record, the state and `Members` | the secrets that follow removals, with format 4 on disk (106) |

The fixes after `bc80388` change no message and no format.

## The fixes of bugs 210 to 337

`c5913ee` and `abc19eb3` took turns at `kestrel` on an otherwise idle virtual machine with 32 processors (AMD EPYC), three times each, with no run to warm up. All six passed, and lost no session.

| median (range) | `c5913ee` | `abc19eb3` |
| --- | --- | --- |
| `load`, s | 8.55 (8.28 to 9.54) | 8.65 (8.62 to 9.47) |
| `join`, s | 2.34 (2.28 to 2.47) | 2.41 (2.37 to 2.48) |
| `burst`, p50, ms | 20.3 (18.3 to 22.7) | **25.7** (23.5 to 27.1) |
| `burst`, p99, ms | 35.2 (32.6 to 39.3) | **47.9** (43.2 to 51.6) |
| `burst-wide`, p99, ms | 55.1 (30.9 to 78.7) | 31.5 (30.3 to 34.8) |
| `withdraw`, s | 7.87 (7.46 to 7.88) | 7.53 (7.44 to 7.62) |
| `announce`, s | 6.18 (6.03 to 6.51) | 6.41 (6.16 to 6.65) |
| peak memory of a node, MiB | 331 (331 to 336) | 335 (334 to 338) |

Only `burst` is clearly slower. Its prefixes keep changing, and such a one now waits for a barrier ([one quiet barrier](one-quiet-barrier.md#the-cost)).

`kestrel-kill` ran likewise against `64756f6b`, on a noisier host. All six passed, lost no session, and took no healthy node out.

| median (range) | `c5913ee` | `64756f6b` |
| --- | --- | --- |
| `load`, s | 12.34 (9.81 to 12.55) | 12.90 (12.30 to 13.75) |
| a follower dies: p99 around that, ms | 249 (210 to 263) | **367** (344 to 408) |
| the leader dies: p99 around that, ms | 284 (214 to 1,099) | 301 (288 to 377) |
| longest takeover, s | 0.39 (0.33 to 0.40) | 0.34 (0.32 to 0.37) |

What an operator or a peer notices besides:

- A cluster whose nodes all start at once forms 2 s later (216). A large removal takes several steps (218).
- `apply`, `rollback`, `peer disable` and `peer enable` take as long as their change (225), and a change of import takes a sixth longer (230).
- `rollback` and `confirm` need the version to have been seen, and over the API to be named (215).
- Flapping can have every peer's ACKs held for up to a fifth of the time. After a failover, output to a peer with graceful restart can wait 400 ms (309).
- A bad next hop and a few expressions are refused (233, 246), and so are listings over HTTP/1.0 (264).

**Version 7 of the protocol links with no earlier one, so a running cluster cannot be upgraded to it.** It reads the disks of version 6, and version 6 reads its disks.

| what changed in version 7 | how, and for which bug |
| --- | --- |
| links | a standing, with its proof, after a refused hello (216) |
| the record on disk | a lineage at the end of format 4 (213); an empty text in the history (305) |
| the feed | refresh epochs and markers (235); `ShutOut` (212); `Hold` (238); `EarlyEnd` (243) |
| the log | a batch has one more kind of section (238); a decision can be provisional (230) |
| a session's journal | `Staleness` and `Clocks` (248, 251, 252); `PeerReset` (249); `PeerNotified` (308); the cursor (234, 294) |
| a piece of the Loc-RIB | one index less (299) |
| questions between nodes | one for kept records (213) |
| the API's JSON | `underway` and `no_wait` (225); `if_version` for a confirmation, and `removal` (215); kept records in the summary (213); `dropped_attributes` (271) |

## From `2cdeaccb` on: the API, forecasts, the detector, memory and policy

The referee's two phases of mass reconnects ran on 16 nodes and 24 cores of an idle machine, in turns, three times each. The phases before them were left out.
`2cdeaccb` had taken 38.5 and 48.5 s in one run of the whole workload ([bug 344](bugs/export/bug-344-reconnects-take-a-pass-each.md)). `kestrel` and `kestrel-kill` were not timed again.

| median (range), s | `c5913ee` | `44c006bf` |
| --- | --- | --- |
| 394 peers reconnect | 12.6 (12.6 to 14.9) | 11.8 (11.7 to 12.5) |
| all 1,260 do | 15.6 (14.2 to 18.5) | 12.6 (12.5 to 16.7) |

What an operator or a peer notices:

- Every request of the API takes a round trip to the majority (261), and those for events and peers wait up to 0.2 s for a silent node (267).
- More drains and SIGTERMs wait or are refused, above all on nodes that are nearly full (255 to 258, 323).
- A configuration with many terms can be refused until the budget is raised, also by `rollback` (275, 277), and so are a few more expressions (334, 365).
- A peer that has been sent a Cease keeps its connection for up to 10 minutes while it reads (298). A refresh begins up to 60 ms later (332).
- Under bursts, a slow client's refresh can take twice as long (340). First tables wait on a node whose output has overdrawn it (289).
- A node that has crashed gets its work back 0.3 s later (326). While a last copy is out of service, withdrawals wait for up to 20 s (279).
- Attributes 23 and 40 go to eBGP peers only if the group allows them (354). A link whose round trip grows by well over 100 ms is slow (135).

**Version 8 of the protocol links with no earlier one, so a running cluster cannot be upgraded to it.** The log's commands, the heartbeats, the feed, the sessions' journals and cursors, the pieces of a Loc-RIB and the questions between nodes have all changed.
The format on disk is the same. The history in it has a key more (351), and a lineage can have an entry more (372), which earlier releases pass over.

## From `8aa0b049` on: foreign disks, markers, forecasts and events

The referee ran on 16 nodes and 24 cores of an idle machine, in turns with `c5913ee`, three times each.

| `split-fabric`, median (range), s | `c5913ee` | `92b68675`, with the fix of bug 332 |
| --- | --- | --- |
| 394 peers reconnect | 12.7 (12.1 to 13.4) | 12.2 (11.6 to 12.8) |
| all 1,260 do | 14.1 (13.7 to 16.1) | 13.0 (12.8 to 13.9) |
| the feeds return | 10.3 (9.9 to 10.7) | 9.8 (9.1 to 10.2) |

| `maintenance-night`, median (range), s | `c5913ee` | `8aa0b049` |
| --- | --- | --- |
| the feeds go | 9.1 (7.9 to 10.1) | 9.5 (8.0 to 10.0) |
| they return | 19.8 (15.6 to 24.3) | 23.2 (16.3 to **26.2**) |

So one run missed the aim of 25 s, though not P3's 30 s. Another run of `8aa0b049` failed because the referee's hook could not kill a node. No session was lost and all tables were right, and the hook's message was not kept.
That node's restart is due 0.2 s after its kill, and the two hooks run side by side, so they may have met. All six runs of `split-fabric` passed.

What an operator or a peer notices:

- A first table or a refresh waits for a round trip to the majority (332). A slow client's marker can come one closing pass later for each change of export rules (373).
- `diff` says `May end` from about a fifth of the share, also when a source is disabled (399).
- Slow readers near their limit bar a drain or SIGTERM that is not forced, and hostile ones can keep that up (393). Zones and additions can be refused for memory (385).
- A removal waits for the disks that stay (383), and `peer release` for most disks (325). `events` takes 1.2 s while a node is silent (406).
- A node keeps its key from before a change of authority in its data folder (348).

**Version 9 of the protocol links with no earlier one, so a running cluster cannot be upgraded to it.** Hellos, standings, heartbeats, the log's commands, the feed, the sessions' journals and cursors, and the copies of events have changed.
The record on disk can have releases (325) and names of kept files (398) at its end, its lineage names every generation (357), and its history has three keys more (347, 403, 404). Real disks went to versions 8 and 6 and back.

## All fixes from bug 210 to bug 455

`c5913ee` and `1983696c` took turns on an otherwise idle virtual machine with 32 processors (AMD EPYC), three times each, with no run to warm up. All twelve runs passed, lost no session, and took no healthy node out.
Only the fix of bug 446 was undone afterwards.

| median (range) | `c5913ee` | `1983696c` |
| --- | --- | --- |
| `kestrel`: `load`, s | 7.91 (7.78 to 10.08) | 8.24 (8.06 to 8.25) |
| `join`, s | 2.26 (2.26 to 2.41) | 2.31 (2.26 to 2.42) |
| `burst`, p50, ms | 18.6 (17.2 to 21.4) | **27.1** (26.4 to 28.9) |
| `burst`, p99, ms | 31.9 (29.9 to 39.4) | **50.9** (48.5 to 55.0) |
| `burst-wide`, p99, ms | 31.0 (28.8 to 61.2) | 35.5 (34.1 to 37.0) |
| `withdraw`, s | 7.37 (6.95 to 8.40) | 7.45 (7.39 to 7.46) |
| `announce`, s | 6.35 (5.86 to 6.49) | 6.36 (6.26 to 6.54) |
| peak memory of a node, MiB | 333 (332 to 335) | 337 (335 to 339) |
| `kestrel-kill`: a follower dies, p50, ms | 18.5 (16.8 to 20.0) | **25.4** (24.5 to 26.5) |
| p99 around that death, ms | 213 (169 to 249) | 228 (215 to 247) |
| p99 around the leader's, ms | 217 (204 to 239) | 230 (228 to 235) |
| longest takeover, s | 0.26 (0.26 to 0.39) | 0.26 (0.26 to 0.26) |
| peak memory of a node, MiB | 334 (333 to 334) | 338 (337 to 339) |

So a prefix that keeps changing arrives about half as late again, as it has since [the barrier](one-quiet-barrier.md#the-cost) came, and a node takes 4 MiB more. The rest is within the older commit's range.

`kestrel-flap` ran likewise against `9ba22774`, and all six runs passed. So did all six of the referee's `maintenance-night` on 24 cores, whose limit is 30 s. The times of its phases were not kept.

| `kestrel-flap`, median (range) | `c5913ee` | `9ba22774` |
| --- | --- | --- |
| `back-to-back`, s | 25.8 (25.2 to 29.6) | 26.6 (26.2 to 29.1) |
| `death`, s | 21.0 (20.1 to 21.6) | 19.7 (19.7 to 22.8) |

What an operator or a peer notices of the fixes from bug 411 on:

- A peer that connects during any change gets its first table only when that is through: after 22 s instead of 0.2, with nodes 53 ms apart (425).
- Under heavy churn and a dozen changes, slow clients' markers took 80 to 123 s instead of 54 to 76, in three runs each (420).
- After a port dropped all for a second, a large table took 13 s instead of 7. Detours can take all of their lane's credit (438).
- `undrain`, and changes of zones, can be refused for memory. `undrain --force` and `apply --start-together` override that (419).
- A node that is left behind waits for the hold time, and 30 s at least, before it believes one lone disk that the cluster was formed anew (411). A cluster of two waits in more cases (424, 455).

They change no format and not the protocol, which stays at version 9. The API's JSON has `saved_by_survivors` (422), `at_risk` (423), and `start_together` and `force` (419).
