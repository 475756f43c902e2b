# A standby for each shard

## The problem

A shard had no copy. Its next owner read it from every slot, and decided nothing meanwhile. That took as long as the table is large, and it
also happened when nothing had failed: on a node's return, in a drain and in growth.

At f675947c, on five nodes with a dozen clients, in ms from the first unanswered frame:

| step done | 75,000 paths | 4 million |
| --- | --- | --- |
| detection, and the entry in the log | 145-161 | 147-157 |
| all slots serve again | 151-170 | 170-184 |
| the last shard is read | 164-183 | 595-641 |
| the first withdraw barrier | 158-181 | 465-586 |

At 20 million paths a death cost 1.9 s, and at 40 to 50 million a return cost 8 to 9 s.

**Why the barrier waits too,** also in shards that have not moved. A slot answers reads before it parses input, and they fill the feed's channels.
So acknowledged input is not parsed, the group cannot say that it has drained, and its answer then queues behind the routes of the read.
The barrier needs no change of its own: it is quick as soon as no large read is under way.

## The options

| | |
| --- | --- |
| Return shards one at a time | At 150 ms apart, a return's p99 fell from 973-1,107 ms to 29-31. Each shard still stalls, and a death gains nothing. |
| Read faster | The time would still grow with the table. |
| A fixed heir that is fed from the start | The prototype: 430-710 ms around a death became 189-200, for 14% more memory. It never renewed a copy, and ignored changes of policy. |
| A standby that also decides, and drops its proposals | On paper. It would save the review, but doubles the decision process, and its last proposals are not the owner's. |
| **A standby that holds only the paths** | It costs the feed and import twice, and no decision. |

## The decision

The map names a *standby* and a *joiner* for each shard, and the feed goes to them as to the owner. A joiner reads the shard in the background,
tells the log, and so replaces the standby. A death promotes the standby. A planned move is a join and then a handover, in which owner and standby
change places, so there is one mechanism for deaths, returns, drains and growth.

- **Safety is the new owner's own business** (I7). It asks each slot for a report made in the new epoch, which follows all that the slot has fed
  the last owner. The same rule covers a read that is still under way. With the reports ahead of the routes, `select/tests/gaps` finds steps back.
- **A withdraw barrier** would have served as that report, with fewer messages. But barriers are void whenever a slot moves with input in hand, and
  a rebalancing moves slots all the time.
- **A standby's paths are a cache.** They are dropped when import rules change, and when routes near half of their share of memory. No peer is closed below
  that half, so neither the accounting nor the forecast of a drain had to learn of standbys, and a budget that was enough before still is.
- **Standbys are chosen with the [homes](placement.md):** those of one owner evenly from all other zones. Rendezvous hashing alone, which was tried first,
  gave a dead node's 16 shards to only 10 of 15 survivors. It still chooses while a home is out of service, as it keeps its choices when nodes come and go.
- **A node reads about 4,096 routes at a time,** or one shard, and then pauses for as long as that took.

## Figures

Five nodes with 4 million paths and 200 clients, in single runs on a busy machine, where a burst with no fault had a p99 of 73 to 172 ms:

| p99, ms | before | with standbys, [suspension](suspension.md) and the SACK prompt |
| --- | --- | --- |
| around a death, at 80,000 updates a second | 668 | 362 |
| around the leader's | 497 | 164 |
| over a node's return, at 20,000 | 671 | 182 |

The return's gain is the standbys' own. Peak memory rose from 507 MiB to 544, and on 16 nodes at the reference load it is 347 to 379.
The first withdraw barrier now ends 35 to 80 ms after the entry that moves the work, where it took over 300.

**The review was the next wait.** Activating and reviewing one shard took 7 ms, and a survivor had 13. So a standby notes its last 256 routes, which are decided at
once, and reviews give way until all shards are active.

**Activation then still walked the shard's part of the Loc-RIB,** to learn what was last decided. That took 1 to 2 ms a shard at 1.1 million prefixes, and so 21 ms from a survivor's first shard to its last.
Now it loads only the recent and the unproven routes, any other at its first turn, and the rest just before the shard's review (`rib/select/shard/activation.rs`). A route is loaded once, as a later withdrawal may not be in the table yet.
Two other ways were dropped on paper. A standby that follows the table's undo logs would have to hold their floor back. Prefetching would gain a factor, and still grow with the table.

[Renewing the copies](background-copies.md) has a page of its own. What the second feed costs a load was not measured.

## With all of that

Single runs of 9df53c87, with a few lines of tracing, on 32 cores and with shorter bursts than the scenarios have. Activating a shard now takes 0.2 ms, and 0.6 at 20 million paths.

| | measured | target |
| --- | --- | --- |
| 16 nodes, p99 around the death of the busiest source's owner, on a noisy host | 140 ms | 150 |
| `carrier`'s 20 million paths, with only 100 prompt clients, two policies and two locations: p99 around a death | **243 ms** | 200 |
| the same, over the node's return | 41 ms | 200 |
| `kestrel-midtable`: `transfer` over `transfer-calm`, 22.5 s and 19.2. A time limit cut the run off before its verdict. | **3.3 s** | 3 |

At 20 million paths the last shard was active about 40 ms after the suspension, yet changes stayed late for 0.4 s. That was not traced. The review is the suspect: with rankings it queues every route of a shard, ahead of new changes.
