# Shards in the leader's site

## The problem

With three sites, a lone update crosses between them for 4½ round trips. Half a trip is a proposal's way from the shard's owner to the leader, for the two thirds of the shards that are in another site.

## The trial

[The patch](../experiments/shards-near-the-leader.patch) has a leader that is 2 ms or more from most nodes prefer its own zone for all shards, while every node is fit. Their standbys stay in the other zones, and the usual moves do the rest.

Six nodes in three sites 20 ms apart, 20 clients, 80,000 paths and 200 updates a second, in turns on four shared vCPUs:

| | spread | in the leader's site |
| --- | --- | --- |
| trickle: p50, ms | 86, 80 | 76, 76 |
| p99, ms | 105, 97 | 89, 90 |
| around the death of the leader's site, ms | 274, 260 | 309, 282 |

So it gains the expected half trip. That site's death then moves all shards to their standbys, not a third, which cost 20 to 35 ms with this small table.

## Why it is not in the product

- A third of the nodes then hold the owner's paths of all shards and do all the deciding. The full table's load, the burst and that death were not timed with it.
- The patch asks no forecast whether those nodes have the memory, and a change of the configuration spreads the shards again until the leader's next look.
- Every election that changes the site moves all shards, and the simulator has not been run with that.
