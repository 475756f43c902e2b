# Going on without a silent node, before it is called dead

## The problem

A silent death stopped three things for 160 ms: every session of which the node had a copy, every shard that it owned, and every withdrawal of a last path.
On 16 nodes that is over a third of all changes, and the p99 of the second around a death was 230 to 580 ms.

## The options

| | |
| --- | --- |
| Commit on two of three | [Built, and no gain](trade-offs.md#commit-on-all-copies-or-on-two-of-three): it mends only the standbys' stall, and the other two fill the slowest hundredth by themselves. It also gives up surviving two deaths at once. |
| A second node that keeps each shard warm | First dropped on paper, as it doubles the feed and import, and leaves the wait for the verdict. That was wrong: on five nodes the read took longer than the verdict, so [both are needed](standby-shards.md). |
| Heartbeats of 10 ms, and death after 40 | 84 to 94 ms with warm shards and few clients, and 28 to 46 with half those times. No healthy node was taken out, but runs of seconds cannot show that. |
| A dead interval of 50 ms | Every pause of a virtual machine would then cost a node all its copies, and its sessions a standby until they had been copied again. |
| **A remedy that is cheap to undo** | It may come as early as it likes. |

## The decision

After `stall_after`, 48 ms, the leader *suspends* the node. One entry moves its doors, shards and slots, and turns each of its copies into a joiner. A commit still needs
every standby in the map, and a takeover still asks nobody. What is new is that this joiner needs no routes: the node stays in service, so its channels last, and owners go on
sending it every batch. Once it acknowledges them, commits wait for it again, and the usual report makes it a standby. Its own slots are handed over as in a drain, and it becomes the standby of its shards.

The [model of takeovers](../crates/cluster/src/model/takeover.rs) lets the leader suspend any node at any time. It shows that nothing acknowledged is lost, and that a suspended copy
lacks only what its present owner has sent it. It finds the loss if an owner goes by a node's role, and not by the slot's standbys.

A guess must stay harmless, and rare (`speed/detector/stalls.rs`).

- It is made only while decisions flow, and only if each of the node's sessions keeps two copies that answer. The cluster says `degraded` meanwhile.
- No node may have had anything from it for 35 ms, on any link. Each says so in its answer to the heartbeat. So a node whose heartbeats wait behind its data stays.
- A majority must have [pinged it in vain](bugs/health/bug-741-suspension-in-a-chain-of-cuts.md), so a node that has only lost its link to the leader stays too.
- From 35 ms on the leader asks every 3 ms. With only the regular heartbeats, 0.5% of loss would suspend one of 16 nodes every 13 s, by our reckoning. Now a minute has none.
- The wait grows by the round trip, and by a scheduling delay that other nodes share. A node's own is no excuse, so one that has just paused is suspended as soon as any other.
- Nobody is suspended while a link of the leader is [full and slow](bugs/health/bug-675-spike-disables-suspension.md), or most links lose datagrams. Without the first rule, cards of 30 Mbit/s suspended a healthy node.
- After two false alarms in 30 s, the leader waits for the dead interval. A suspension does not count as a failure of the node, and the rules that take a node out are unchanged.
- Under `routed` steering the node keeps its route, so the routers see no flap.

## Figures

They miss the aim of 100 ms. The reference load ran on 32 cores whose host withheld about a sixth of their time. Of six runs, five were cut off by a time limit before their reports, and left only their logs.
Times are in ms from 160 ms before the node was taken out, which is its last answer unless starvation had stretched that.

| | deaths | suspended | all slots serve | all shards decide | all are reviewed |
| --- | --- | --- | --- | --- | --- |
| 5 nodes | 4 | 34-38 | 63-69 | 89-100 | 112-132 |
| 16 nodes | 7 | **never** | 171-216 | 181-265 | 192-292 |

In the one whole run, on five nodes and without [the SACK prompt](waking-peers.md), the p99 around a death was 231 ms, and 154 around the leader's. Before either death the slowest change took 50 to 100 ms.
That run also sent a slot's copy in smaller steps, which showed no gain. No run had a false alarm.

The likely reason why 16 nodes suspended nobody is [bug 675](bugs/health/bug-675-spike-disables-suspension.md), though scheduling delay stretches the wait too, and that host was not tried again. With the bug mended, on a quiet host,
three deaths of three on 16 nodes were suspended 101 to 121 ms before the node was taken out. On five nodes the p99 around the leader's death was 67 ms, in one run.

With the prompt, one or two peers in a death still resend only after 200 ms.

## The first build

It is in `experiments/day-two-and-speed.patch`. It had no standby shards, and took the leader's word alone. Before it looked at the journals too, a sudden flood on cards of 30 Mbit/s
suspended a healthy node in five simulated runs of six. On virtual time, no node waited for a dead follower after 49 ms at the median, and for a dead leader after 56.

`fault_p99_ms` at Kestrel's load, in bursts of 3 s. These are single runs on a shared machine. Between the last two columns the log's rounds, pacing and placement changed too.

| who dies | before | with suspension | at its end |
| --- | --- | --- | --- |
| a node | 233 | 109 | 81 |
| the leader | 246 | 99 | 98 |
| the busiest source's owner | 581 | 157 | 194 |
| the only door's holder, which also took [waking the peers](waking-peers.md) | 462 | 116 | 150 |

One run in between was back at 196 ms, with nobody suspended. Rounds had grown, each waited a moment for credit, and that counted as a full link. It then counted only a wait of 12 ms.

The busiest source was acknowledged again after 76 ms, yet its changes stayed late for longer. We suspect that its backlog is paced like a flood, from the credit of a new session, but have not shown that.
