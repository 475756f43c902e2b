# How a node uses its cores

One thread did everything that touches routes. With Kestrel's 1,260 sessions on four nodes a burst had a p99 of 56 ms, and on one node
1.3 s, while the machine idled. Of a join on one node, 46% was sending frames and 29% was walking all sessions in every step. The parts
could not be moved apart either: export borrowed every session, and sessions called into export and into the links.

## What goes on which thread

Sessions are most of the work, and divide by slot. The question was what they then do about the three things that they share.

| shared | options | chosen |
| --- | --- | --- |
| the links to other nodes | **A channel for each pair of threads** costs no hop. But every node must know the others' threads, a chunk crosses a link once for each pair, and a narrow link has many credits. **A lock** keeps the old calls, but a thread with an old map could read an acknowledgement that was given under a new one, and commit on it. | **A stage of its own**, replication. One channel for each link, and the protocol knows nothing of threads. |
| the encoder | **A lock**: sessions wait for whoever encodes 2 MiB, and so do their ACKs. **One for each thread**: planning and encoding are a third of a flap already. | **Wants and offers.** Only the chunks are shared. |
| the Loc-RIB | A copy for each reader doubles the largest table. | **One writer, and a lock** that only deciding meets. Sessions never read it. |

These were weighed on paper. A rough trial with threads that only sent frames had reached 14.7 ms on four nodes and 16.7 ms on one. It left
parsing, best path and the walks on one thread, so a feed came in no faster.

With one thread nothing is handed over: a turn goes through the stages up to four times, which carries a decision to the standbys' links.

## When threads have different maps

Each stage has its own view of the map. Three things would break, and two rules of [the bus](../crates/node/src/bus/mod.rs) prevent them.

- Replication acknowledges a record when it has passed it on. If a standby's sessions heard of a takeover first, they would drop that record
  as a former owner's, though it may have committed (I1). So their maps come through replication, in the same queue.
- Export may have decisions from after a slot's move while its sessions still think that they own it (I5). A receipt may come from a standby that has
  turned the record away. So every message waits until its reader has the sender's view.
- A withdraw barrier needs the word of every group, behind its routes (I8). Deciding collects those, and answers under its own map, which is the newest.

What a group wrote for the feed leaves under the group's map, and is dropped if the channel has begun since. A lease is a time, so learning of it late only shortens it.

## Gates on output

There were seven: a least time between passes, a wait for most commits, a stretch for slow commits, a hold in storms, the session's backlog,
room on the standbys' links with an order by cost, and the turns at TCP. Three are left.

1. **The advertisement interval** says when a pass may begin.
2. **A session has one want out,** and leaves the next when its output has committed and is nearly sent. An offer reaches it when its chunks have left
   for the standbys. So a slow peer, a narrow link and a dead standby all make that session ask later, and nobody else.
3. **TCP's budget** shares the node's link and the thread's time.

We built the stretch for slow commits again on top of wants ([the patch](../experiments/turnaround.patch)). On 16 nodes a burst's p99 was 29 to 32 ms with it and
22 to 35 without. It also takes distance for load, and would slow a [paced flood](urgent-before-bulk.md), so it stays out. That has a price where the processors are
full. With every session signed, a burst's p99 was 3 s in one run without it, and had been 140 to 260 ms at 6876ea5.

## Figures

`kestrel` on a 32-vCPU AMD EPYC machine that also ran all peers, while export was still held in a flood. Each row is one run, unless it gives a range, and equal runs differ by a third in p99.
The interval is for each session of a thread. We keep 50 µs where sessions have threads of their own, and 80 where they do not.

| nodes, threads each | interval | load | join | burst p50 / p99 | withdraw | announce |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 11 | 80 µs | 3.5 s | 1.9 s | 12.8 / 21 ms | 5.2 s | 3.1 s |
| 1, 11 | 50 µs | 3.2 s | 1.7 s | 9.7 / 17.8 ms | 4.1 s | 2.9 s |
| 4, 1 | 80 µs | 4.9 s | 4.2 s | 38 / 66 ms | 8.7 s | 5.9 s |
| 4, 5 | 80 µs | 3.0 s | 1.5 s | 11.4 / 19 ms | 3.4 s | 2.8 s |
| 4, 7 | 80 µs | 2.9 s | 1.5 s | 9.6 / 16.3 ms | 3.0 s | 2.4 s |
| 4, 7 | 50 µs | 3.1 s | 1.3 s | 9.6 / 16.4 ms | 3.0 s | 2.3 s |
| 16, 1, two runs | 80 µs | 4.2-4.3 s | 1.8-2.0 s | 13-14.5 / 22-35 ms | 4.9-5.8 s | 4.0-4.6 s |
| 16 at 6876ea5, three runs in turns with those | | 3.2-4.4 s | 1.8-1.9 s | 10.7-14.1 / 19-27 ms | 3.7-4.9 s | 3.1-3.4 s |

So one node meets its aims of 20 ms and 5.5 s, and four meet 1.7 s but miss 15 ms. Sixteen are slower than at 6876ea5, as they had become before the stages
(15 / 28 ms at 7a5a43b). Their workers take a quarter more time outside the kernel, and no one function accounts for that.
On four nodes, two proposals in flight, and a withdraw barrier's report every 5 ms, each made a burst slower, in one run on a noisy host.

An idle node with 75 sessions took 3.5% of a core with one thread and 4.9% with nine, on a busy machine, before leases and the API's polling had ceased to wake its threads.

## What is left

One thread applies the log and encodes, and one decides. A slot's thread follows from its number, so two busy feeds can share one while others idle.
With small batches each hop between threads is a wake-up, and four nodes spend 13 cores on a burst that one thread each did on four.

## The rules in full, at ff4447b3

- **Sessions** are divided by slot into *groups*, each with its journals, its TCP and a packet socket, to which the kernel sorts
  its segments. A step visits only the sessions that something has happened to, and of those that wait for a turn at sending only the first 128.
  A tick every 50 ms visits those that are not idle. An idle session *sleeps* until its next timer, and reports take it from its slot's *summary* (`sessions/slot/ticks.rs`).
  In a group of over 512, one that only sends gets every fourth tick, and summaries are renewed at every fifth.
- **Encoders** divide the update groups between them, once there are over four (`exporting/seats.rs`). There are as many as threads, at most eight, and one for each 512 MiB of the budget.
  Each has its own cache and streams. They take each step of exporting side by side, on further threads, while the table stands still.
- **One Loc-RIB** serves all. A session that is in no stream leaves a *want*, which says what its peer holds, once its last output has committed
  and is nearly sent. It gets one *offer* of slices as soon as the table differs from that.
- **Threads take up a new map at different moments.** So a message waits until its reader has the map that it was written under. Sessions get
  their maps from replication, behind the records that it acknowledged under the last one. A withdraw barrier is answered once every group has drained.
  Each thread checks the lease for every frame that it sends.
- **Queues** between stages are counted in bytes. Their producers stop, and packets are dropped.
- **A stuck thread** has its own watchdog. The node vouches for itself only while all threads tick, so the cluster takes it out.

Each group has a *sender* thread, or a lone group two, which cuts, signs and sends its signed passes (`stratus/packets/senders.rs`). Its queue counts as the card's, and a bare ACK passes it unless that peer has data there.
The busier the senders are, the longer the advertisement interval (`node/exporting/interval.rs`).

One more thread forwards the packets that are for other nodes, and gathers many peers' bare ACKs for 2 ms, [without waking for them](cost-of-sending.md). The API has its own ([`run.rs`](../crates/stratus/src/run.rs) lists them all).
The simulator drives the same stages from a seed, which also draws each node's threads and the delays between them.
