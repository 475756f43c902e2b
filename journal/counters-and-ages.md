# Counters and ages

An operator who tried 4833e38c could not see which peer was noisy, or how long a path had stood. Peers had byte counts only, and MRT dumps gave every path the time of the dump.
Both had to outlive a takeover, a new standby and a hand-over, and cost a burst under 5% of its processor time.

All figures are from four cores of a busy machine, built without LTO, in one run each unless it says otherwise. The options that have no figure were reasoned about, and not built.

## Counters

The counts are a function of the committed bytes, so every copy works them out for itself (`journal/counters.rs`). They need no records. A joiner and another cluster get the totals with the offsets that those cover, and count on from there.

| input is counted | verdict |
| --- | --- |
| by the parser | It has the routes' number for free. But a standby skips what comes before Established, a new owner parses some input twice, and a joiner begins at another offset than its owner. |
| by the owner, in records | A takeover loses what came after the last record. |
| **as it commits, by length fields** | Chosen. It has one rule for all copies, and shows the wire: a route that RFC 7606 treats as withdrawn is an announcement. It runs outside the guard, so it only steps over lengths. |

| output is counted | verdict |
| --- | --- |
| by reading each session's bytes | Thousands of reads of each chunk, on three nodes. |
| by the encoder, with totals in each slice | No read at all. But every part, layout, copy and journal piece must carry totals, and any new way of cutting a chunk can get them wrong. |
| **by an index of the chunk** | Chosen. The first session that takes a slice steps through the chunk once for its node, and the others look up two offsets. |

The index takes 8 bytes for each UPDATE, which the memory budget does not count. A chunk that only one session has, such as the copy for a peer that takes little of a shared one, is read for that session.

| load on three nodes | counting's share of the nodes' samples in `perf` |
| --- | --- |
| 200 clients, 360,000 paths: load, join and 10 s of 20,000 changes a second | 1.5% and 0.9%, in two runs |
| `services-small`: connect and burst, with RT-constrain | 0.9% |

`churn_per_minute` is the present minute's changes, plus the share of the last minute's that a sliding window would still hold. A total would rank every full feed first for ever.

`counters_agree_with_routers.py` finds FRR's message counts and BIRD's route counts equal to ours through five deaths and a hand-over. The simulator decodes both streams of each session whenever a run converges.

## Ages

A batch with input carries the second, if that has changed for the session. Each copy keeps the seconds of the UPDATEs that it may yet parse, so a lagging standby and a replay date a route as its owner did.

| the time is kept | verdict |
| --- | --- |
| with the attribute set | Free for a route, but one set becomes a set for each second in which it was used. |
| in the shards and the Loc-RIB | Listings stay local. But it crosses the feed and the log, parts decisions that are now shared, and lies within reach of the decision process (I6). The Adj-RIB-In needs it anyway, to refill a shard. |
| **in the Adj-RIB-In alone** | Chosen. A listing asks the sessions' owners once for each page. |

| | without | with |
| --- | --- | --- |
| bytes for each route and copy, 1.1 million IPv4 routes | 17.2 | 24.8 |
| the same, 220,000 IPv6 routes | 15.6 | 20.4 |
| listing 1.3 million best paths as JSON, twice | 12.2 and 10.9 s | 14.6 and 15.9 s |

Four bytes become up to eight, as the hash tables are between half and seven eighths full. What the wider buckets cost in processor time was not measured apart.

The Loc-RIB does not know the id that a path had at its source. If that peer has several paths of different ages, the next hop tells them apart, and otherwise the age is left out.

## What went wrong

- The totals made a joiner's first batch 23 bytes longer for each session. A link earns credit from that batch, and a small record then waited 3.06 s where a test allows 3.00. Records that only repeat a new replica's defaults are now left out, which gives 2.94 s.
- The new command line could not read a cluster of the last release, which every upgrade needs. The counters are optional in the JSON for that reason.
- With 5,000 peers, `show summary` rose from 200 to 310 ms. The node took 60 ms of that, and the command built a JSON tree that it did not print. Without that it takes 178 to 238 ms (seven calls), which still misses the aim of 200 ms. Asking its two questions at once took it from 186 to 221 ms to 143 to 215 (seven calls each, in turn), and two of those calls still missed. `show peer`, `show route PREFIX`, `explain` and the metrics are within it.
- The simulator's first check of ages forgot that a node's clock may leap, and failed seed 10000000012.
