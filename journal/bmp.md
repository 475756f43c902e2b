# BMP from many nodes

**The problem.** A collector takes each TCP connection for one router, and most name it by its source address. Our sessions are on many nodes, and move.
BMP cannot resume, and a route that is not withdrawn stays at the collector until its peer or its connection ends. A slow collector must cost no peer anything (P6).

## Where the stream comes from

Only the last of these was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| Each node connects for its own sessions | The collector sees 16 routers, and a takeover is a Peer Down. |
| One node, with its kernel's TCP | This was the first plan. But the successor has another address, and a node that loses power sends no FIN. So the collector keeps two routers, one of them stale. |
| A journalled connection that moves like a session | It would save the dump at a speaker's death. But each copy would need what the collector holds of all Adj-RIBs-In, and those have no views: 133 MiB more on two nodes. |
| **One node, with our own TCP, from the service address and a fixed port** | The successor's SYN draws an ACK of the old connection, and the reset for that ends it (RFC 9293 section 3.5.1). pmbmpd never had two connections. |

With 2,000 prefixes, pmbmpd was right again 1.5 to 1.6 s after the speaker lost power, 1.0 s after it was paused, and 1.9 s after it was cut off.

## What to send

A queue of UPDATEs overflows behind a slow collector, and its tail dies with its owner. Either loses withdrawals, and only a Peer Down could then put the collector right.
So the speaker keeps a mirror, with two keyed hashes of 55 bits for each route, and sends differences. That one mechanism serves the first dump, a takeover, a new policy,
the end of stale routes and a slow reader.

Tables note where they changed, by bucket. One of a full table's buckets has 67 routes, where a shard has 4,300. A note takes two bytes, whatever the family.
A log begins when it is first read, and drops itself when nobody keeps up. So without a collector routing pays one test for each UPDATE, and nothing for each route.

## Figures

`stratus-lab run scenarios/bmp-large.toml`: five nodes, 40 clients, and a collector that only reads. They ran without LTO, on 17 cores of a machine that had other work, so they are rough.

| | 20,000 prefixes, one run | 1.1 million prefixes and 4 million paths, two runs |
| --- | --- | --- |
| routes at the collector | 159,000 | 9.0 million |
| first dump, from `config apply` | 0.8 s, 11 MiB | 16.0 and 16.4 s, about 390 MiB |
| the mirror | 2 MiB | 133 MiB |
| clients' p99 in 3 s of 80,000 updates a second, no collector | 179 ms | 242 and 222 ms |
| the same with one | 210 ms | 651 and 137 ms |
| the collector is current, after that burst | 0.6 s | 7.3 and 6.6 s |
| the same after 200 updates a second | 0.02 s | 0.02 and 0.03 s |

The 651 ms looked like a cost, so a run with half the table had more bursts. Four without a collector gave 130 to 251 ms, one during the dump 127 ms, and four after it 54 to 141 ms.
So the cost in delay is below the noise, and that one figure is unexplained. The cost in processors is about one core, at a low priority, on the speaker.

**The roofline.** The dump's bytes take 0.3 s at 10 Gbit/s. We are far from that: the speaker's one thread is the limit, at 3 µs for each route, which it sorts, imports, hashes and encodes twice.

**What was tried.** The first version decoded the mirror's whole shard for each read, imported unchanged routes again, and grouped UPDATEs by their attributes' bytes.
Fixing all three together took the time to catch up from 10.0 s to 7 s. The guess that this would speed the dump up too was wrong: it fell only from 17.4 s, and no function has over 4% of the thread's time.

**Not tried.** Importing once for each attribute set, and fetching during a comparison, would shorten the dump. Noting keys in place of buckets would shorten the wait after a wide burst,
which now touches most buckets.

## The rules in full, at ff4447b3

Routing queues nothing for [BMP](../docs/bmp.md). While somebody asks, each Adj-RIB-In and the Loc-RIB note in which of 16,384 *buckets* they have changed (`rib/inspect/changes.rs`).
One node, the *speaker*, fetches excerpts of those buckets on a thread of its own (`api/bmp`), runs import on them, and sends how they differ from its *mirror*, which has a hash for each route that the collector holds (`bmp`).
A table that has no notes, as after a takeover, is compared whole. The connection runs on our own TCP from the service address, and every node passes the collector's segments to the speaker.
