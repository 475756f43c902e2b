# Shards in the leader's site

## The problem

With three sites, a lone update crossed between them for 4½ round trips. Half a trip was a proposal's way from the shard's owner to the leader, for the two thirds of the shards that were in another site.

## The options

| option | gains | why not |
| --- | --- | --- |
| **Prefer the leader's zone for all shards** | ½ trip | Chosen. It is placement alone, so no invariant changes. |
| Standbys send receipts to each other, and the one in the shard's site feeds | ½ | A slot would have three feeders, and a barrier would have to ask them all (I8). Not built. |
| Encode at the append, and send once the pass is committed and held | ½ | Views would name indexes that may never commit (I2, I4). Not built. |
| Own a session in the site where its packets arrive | ½ | A slot's peers arrive at every ingress node. |

## What it does

`leader/shard_site.rs` has a leader that is 5 ms or more from most nodes prefer its own zone. Standbys stay in the other zones, and the usual moves do the rest.

- **A cluster without routes moves its shards in one entry,** as nobody has anything to read. The usual moves took 8 s, and would have met the first load.
- **Otherwise they follow a leader that has lasted a minute** with all nodes well. A rolling restart then moves no shard for the sake of its elections.
- **Only while memory is ample.** With six nodes, each of two holds half of all paths, where it held a sixth and a standby's sixth. A cluster that was sized for the latter must not close peers.
  So the forecast must leave those nodes 1.5 GiB below 40% of their route memory, and the shards are spread again when under 1 GiB is left.
  A share alone would not do: a cold start fills a small node faster than shards move.
- **No node gets over four times its share.** A leader in a small site leaves the shards spread.

## What it gains and costs

The first trial had six nodes in three sites 20 ms apart, 20 clients, 80,000 paths and 200 updates a second, in turns on four shared vCPUs.

| | spread | in the leader's site |
| --- | --- | --- |
| trickle: p50, ms | 86, 80 | 76, 76 |
| p99, ms | 105, 97 | 89, 90 |
| around the death of the leader's site, ms | 274, 260 | 309, 282 |

[At full size](signed-sites.md#placement-and-the-pool-together) the trickle gained the same 10 ms. The load was no slower, and the fullest node took 20 MiB more.
**That site's death moves all shards to their standbys, and not a third.** At full size that cost nothing that showed: 380 to 493 ms around the death, against 495 to 535 with spread shards and the old senders.

[On separate machines](figures-from-separate-machines.md#three-sites-signed), two nodes cannot borrow the others' cores. With 8 vCPUs each, a load was still faster than that of 4833e38c. Placement was not timed by itself there, and the trickle showed no gain.
