# Placement that stays put

## The problem

The home of a slot or a shard followed from its number and the list of nodes. So one more node changed nearly all of them: from 15 nodes to 16,
226 of the 256 shards were read again and nearly every session was copied, under churn.

## The choice

**Homes are remembered in the map** (`cluster/safety/state/homes.rs`). They begin as before. When the list changes, each node keeps as many as its new share allows, and the
rest go to whoever has least. From 15 nodes to 16, 16 of the 256 shards and 15 of the 251 slots change their owner, which is the least possible.
The two nodes before the new one in the ring also get another standby for their slots. The same dealing spreads [the standbys](standby-shards.md) of each owner's shards.

Rendezvous hashing needs no state, but its shares are uneven (16 ± 4 shards), and it would lose [the even spread of blocks](slot-hash.md).

## Figures

These are of the first build, in `experiments/day-two-and-speed.patch`, in which a shard was still read after it had moved. One run of each, on one machine.

| | shards that move | p99, ms | slowest, ms |
| --- | --- | --- | --- |
| 15 nodes to 16 at 20,000 updates a second, settled 1.5 s later | 16 | 59 over 6 s | 262 |
| and back, in 0.7 s | 16 | 41 over 6 s | 128 |

## New homes by load

A hash of addresses cannot know which peers send full tables, and has spacings at which it bunches. The log already has each slot's bytes, for the forecast of a drain, and now its sessions too.
A MiB of routes counts as a session, which makes a full table about twenty. That is reckoned from the costs of parsing and sending in a burst, and was not measured.

The leader relieves a node that, not counting its heaviest slot, has a half more than its share, and more than 100 sessions' worth (`leader/balancer.rs`). Nothing moves unless all nodes are fit, the cluster is settled, loads have been steady for 5 s,
and the forecast finds room. In `balance`, one of four nodes has 130 sessions, and 7 s later none has more than 45.

The first build sent loads in heartbeats, counted 10,000 routes as a session, and acted at a quarter over the share, with no regard for memory. By those numbers two full tables on one of 16 nodes are parted at the reference load.
Traffic does not count: a burst is over before a full table has been copied, and the copy would compete with it.

## Not built

- **Moving a feed between the threads of a node.** A slot's thread still follows from its number, so two feeds may share one. Moving a slot would mean handing
  its journal and its part in a withdraw barrier from thread to thread. On three nodes, the reference load was no slower with all feeds on one thread than
  with three threads for sessions (4.0 and 6.3 s, in single runs on a busy machine).
- **Keeping a group's clients on few nodes** [came later](placement-by-group.md).

## The rules in full, at ff4447b3

Each slot and shard has a *home* in the map, and a node that is added or removed changes only its own share of those. While all nodes are fit, the leader gives some slots
new homes if their node has a half more than its share of sessions and routes (`cluster/leader/balancer.rs`). They then move as in a drain.
