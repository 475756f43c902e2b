# The feed: a bounded channel and a replay, not a cursor into each Adj-RIB-In

## The problem

A shard's owner needs every committed change of its prefixes, in each session's order, and must never
be taken back to an older state, also when the session moves. The first plan gave each shard
owner a cursor into each Adj-RIB-In. That needs a version on every path, and tombstones with a horizon
in every Adj-RIB-In, replicated to the standbys: several bytes more on 12 million stored paths, and a
second place where a forgotten tombstone leaves a route for ever.

## What we do instead

Cursors pay off for readers that may stay behind for minutes, as clients do. A shard owner cannot: one
that lags by two seconds is taken out of service. So the feed is a plain channel of at most 1 MiB for each
node, and when one is full, parsing stops and TCP windows close. Memory stays bounded (I9), and the
Adj-RIB-In is a map with nothing else in it.

What a cursor would have given for free is knowing where to go on after a takeover. For that the owner
records in the journal how far the shards have confirmed its input (`Fed`), about every 50 ms. Standbys
parse only that far. What a successor has left to parse is then exactly what the shards may lack.

Three ways to send that tail were weighed on paper:

- **As it comes.** Wrong. A shard that already has version 3 from the old owner would be sent 2 and then
  3, and might decide on 2 in between (I5).
- **With stream offsets, which shards compare.** Right, but each shard needs an offset for each session,
  and a shard that was read afresh needs one too.
- **Parse it all in silence, then send the present state of each prefix that was touched.** Right, with
  no state at the shards. This is what we do. It costs one extra hash lookup for each prefix in the tail.

## The price

A dead shard owner stops all input once its channel is full. In a burst of 80,000 updates a second over
16 nodes that takes seconds, far longer than a failover. During a full table it happens at once, and
the table resumes when the node is taken out.
