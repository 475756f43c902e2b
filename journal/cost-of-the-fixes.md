# What the fixes cost

Each `bug-*.md` has its own cost. This is the sum, from `e0e26f4`, before the first of them, to `34b41ef`. Later fixes are not in the figures.

## Speed

The two commits took turns on an otherwise idle virtual machine with 32 processors (AMD EPYC), three times each, with no run to warm up.
Each ran `kestrel` and `kestrel-kill` under its own lab, with the default seed. The older lab takes the kernel's congestion control, which was BBR, so the
newer had `STRATUS_LAB_TCP=bbr`. All twelve runs passed, no session was lost, and no healthy node was taken out.

| median (range) | `e0e26f4` | `34b41ef` |
| --- | --- | --- |
| `kestrel`: `load`, s | 7.44 (5.54 to 7.90) | 7.94 (7.69 to 8.49) |
| `join`, s | 1.99 (1.87 to 2.19) | 1.85 (1.76 to 2.28) |
| p99, skewed burst, ms | 33 (28 to 43) | 27 (26 to 354) |
| p99, even burst, ms | 38 (26 to 327) | 27 (25 to 229) |
| `withdraw`, s | 7.02 (6.46 to 10.55) | 7.99 (6.61 to 8.08) |
| `announce`, s | 5.18 (5.14 to 10.22) | 7.13 (5.42 to 7.62) |
| peak memory of a node, MiB | 297 (291 to 303) | 334 (332 to 335) |
| `kestrel-kill`: `load`, s | 5.93 (5.08 to 7.19) | 8.89 (8.11 to 9.40) |
| `join`, s | 1.91 (1.90 to 2.31) | 2.08 (1.96 to 2.39) |
| p99, a node dies, ms | 126 (122 to 140) | 154 (119 to 174) |
| fault p99 there, ms | 180 (170 to 183) | 195 (191 to 206) |
| p99, the leader dies, ms | 134 (125 to 180) | 182 (177 to 205) |
| fault p99 there, ms | 186 (179 to 222) | 218 (212 to 261) |
| longest takeover, s | 0.29 (0.29 to 0.34) | 0.34 (0.31 to 0.37) |
| `peel`, s | 6.90 (6.79 to 12.41) | 6.76 (6.53 to 8.19) |
| peak memory of a node, MiB | 294 (291 to 298) | 334 (333 to 335) |

The machine's host was busy during one turn of the older commit and two of the newer: the processors waited for it for 165 to 344 s in all,
and otherwise for 15 s at most. Every p99 above 40 ms in `kestrel` is from those turns, and so is every `announce` above 5.5 s. So this leans against the newer commit.

Three costs show in its quiet turn too. We have not traced them to single fixes.

- **`load` takes a quarter longer**, over the six of each commit: 8.3 s (7.7 to 9.4) against 6.6 s (5.1 to 7.9).
- **The p99 of a burst with a death is about 40% higher**: 174 and 182 ms, against 122 to 134 ms in the older commit's quiet turns.
- **A node takes about 40 MiB more.**

On this machine both commits miss two of [the targets](../docs/performance.md) by their medians: 6 s for `load`, and 120 ms for the fault p99.

## Formats and the protocol

**A running cluster cannot be upgraded across these fixes.** The protocol went from version 4 to 5, and `oldest` is 5 too, so old and new nodes do not link.
[All must be stopped](../docs/deployment.md#adding-replacing-and-upgrading-nodes), which ends every session. The disk's format went from 2 to 3.
Format 2 is still read, but an earlier release takes format 3 for a corrupt file.

| what changed | how, and for which bug |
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
