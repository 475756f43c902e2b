# A new import policy, one shard at a time

## The problem

A shard keeps only what import made of its paths, so new import rules or IGP costs mean reading them all again.
At first the log did that by raising every shard's epoch, as if all had new owners. It was plainly right, but
no shard decided anything until it had been read. With four million paths on four nodes, routes waited 1.7 to 3 s.

## Options

- **The leader raises a few epochs at a time.** It would need to hear when each shard is done, and every step
  would be a new map for all nodes.
- **Fill a second copy of a shard while the first decides.** Nothing would wait, but every route would go to both.
- **Each owner reads its shards again, one after another.** No message changes, and the log has no part in it.

We took the last. A shard decides by the *edition* of the configuration that it was read under, so the paths of a prefix
never mix two. An owner that takes a shard over reads it under the newest, so a prefix never goes back to an older one.

Two things that the epochs had given for free needed care.

- They fenced off the owner's proposals that were under way. Now a shard waits until those are in the table, or it
  would compare its paths with a decision that is about to be replaced.
- A session that begins after the change must not get the old policy: adding a filter and then bringing the peer up has to
  be safe. Nor may the shard go on without that session's routes (I8). So it halts, and is the next to be read.

## What it gained

`scenarios/reimport.toml` has four nodes, four million paths and 10,000 changes a second for 8 s. The change alters no
decision. These are single runs, on 32 cores with a load of 35 to 45.

| p99 (and the latest route), in ms | all shards at once | one at a time | one at a time, again |
| --- | --- | --- | --- |
| no change | 16 (31) | 10 (39) | 19 (37) |
| a change | 1,331 (1,697) | 100 (149) | 69 (100) |
| a change, and a death half a second later | 1,367 (1,761) | 242 (737) | 519 (1,046) |

What is left is probably the workers' own load, since they read as fast as they can. We tried resting after each shard for
as long as its read had taken. At a load near 100, two changes gave p99s of 236 and 191 ms with the rest, and 203 and 350 ms without. That
showed too little, and the change took 6 s instead of 3 to 5, so four nodes have no rest.

The price is that for those seconds some prefixes follow the old rules and some the new.

## Sixteen nodes take turns

In `kestrel-bystander`, other peers' changes had a p99 of 127 and 145 ms during a new import policy, and the target is 100. All 16 nodes read a shard at once, mostly from the same few upstreams' owners.
A read then took 53 ms at the median, and a sixteenth of all changes fell into one. With a pause of twice its length after each, a read took 20 ms, so a node's 16 shards take about as long as before.

So a node now pauses for as long as lets five nodes read at a time, and for 100 ms at most. Up to five nodes never pause, nor does a shard that decides nothing until it is read. A round trip does not count as work.

| bystanders' p99 on 32 vCPUs, ms | no pause | pause |
| --- | --- | --- |
| `kestrel`'s load and join, and then the change; in turns | 102, 119, 125 | 73 (a fixed pause of twice the read), 87, 77 |
| `kestrel-bystander --until reimport`, with 175 s stolen | | 95 |

That last run had 100, 85, 82 and 77 ms in `withdraw`, `announce`, `reset` and `join`. The time until `config apply` returns was not measured.
