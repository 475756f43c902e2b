# Urgent before bulk: a flood waits at its source

## The problem

While one peer flapped 900,000 prefixes, any other peer's change took over 3 s. The flood was taken in at a million prefixes a second, export
held still to pack it, and then every client was sent one long pass with the small change behind it.

The outside check found the same fault as a broken promise. Twelve peers kept changing 1,000 paths each to the same prefixes, and other peers'
withdrawals came over 30 s late. Every queue was bounded in bytes: 512 KiB acknowledged and unparsed, 4 MiB unconfirmed, 1 MiB in each channel.
But each of those changes searches 4,096 paths, and a withdraw barrier has to wait for all that has been acknowledged.

## The options

| option | |
| --- | --- |
| A second cursor, by which fresh changes overtake a big pass | On paper only. It would keep the flap's speed. But chunks that are already encoded may hold the older route (I5), the next pass no longer knows what the peer has, and it does nothing for the feed or the barrier. |
| Two queues at each shard | On paper only. A peer that is merely busy would wait behind the whole backlog of an attacker, and so would the barrier's reports. |
| A fixed rate for a session | What a route costs differs by a factor of a thousand. |
| **A bound in time on each producer's work in flight** | There is then no long queue to overtake, at any stage or in any client's stream. |

## What we do

A session records and acknowledges input only within its *credit* (`node/pacing.rs`). The rest waits inside the peer's window, where I8 owes it
nothing. Credit comes back by a *marker* that follows the routes to every node, through its shards and the log, until that node has sent the result.
So the slowest stage sets the pace, whichever it is. The sweep after a session's end or a new import policy has a credit of its own, in routes.
Export no longer holds anything back.

- **Only our own lag counts.** A client whose TCP is what holds it up, or that waits for a whole table, is not waited for. Waiting for those too did not
  help bystanders (98 against 94 ms), and would let a few slow readers set the pace of everybody's input.
- **Distance is measured on the links.** At first we took the shortest trip of a marker. But the first markers of a flood already wait behind it,
  and a node that later grew slow would have been taken for a queue for ever.
- **A silent node is not waited for,** or its death would stop a busy source's routes for every shard. The feed's own limit holds meanwhile.
- **A sweep gives way for 8 s at most,** and not at all after a takeover or when memory is short. Until it is over, clients hold dead routes.

## Figures

`kestrel-bystander` with 4 s of ageing, one run each on a quiet machine of 32 vCPUs. Each cell has the bystanders' p99, and the length of the disturbance.

| queue allowed | `withdraw` | `announce` | `reset` | `noisy` | `load` |
| --- | --- | --- | --- | --- | --- |
| any, and export holds still | 3,439 ms; 5.8 s | 3,109 ms; 5.5 s | 3,817 ms; 6.3 s | 835 ms; 11.2 s | 5.3 s |
| 50 ms | 94 ms; 7.4 s | 76 ms; 6.2 s | 165 ms; 7.8 s | 78 ms; 10.9 s | 6.1 s |
| 25 ms | 74 ms; 7.4 s | 47 ms; 6.7 s | 122 ms; 7.8 s | 47 ms; 15.1 s | 6.1 s |
| **50 ms, with the distance from the links** | 83 ms; 7.5 s | 94 ms; 6.9 s | 90 ms; 9.4 s | 92 ms; 11.5 s | 5.8 s |

The last row is from a later build, on another such machine. It had 111 ms in `join` and 78 in `reimport`, where the first row had 96 and 83. The two rows before it took
the shortest trip for the distance.

`kestrel` itself has become slower, in one run each: `load` from 5.5 s to 8.2, `withdraw` from 5.4 to 6.9, and `announce` from 5.3 to 6.8. Passes four times as far
apart made that 5.4, 8.1 and 7.7 s for little less processor time in a flap, so they are no cure.

Packing hardly suffers in a flap (5% more bytes), as neighbouring prefixes share a shard. A session's
end takes 30% more. The price is processor time: each node's worker is busy throughout, and makes many more passes.

## A client that was half a minute behind

This showed while 40 peers asked for refreshes without end, in a table with three million tombstones that peers who read nothing were keeping. It had five causes.

1. Each ROUTE-REFRESH of 23 bytes put two records in the journal, one with a cursor. Requests in a row now make one.
2. After a takeover, the pass that finds deferred withdrawals again went through all those tombstones. It now skips those that its cursor does not need.
3. Each chunk of that pass, though empty for this client, cost a trip to its session. That made 15 chunks a second. Export now goes on by itself.
4. A refresh's plan was sized by the table with its tombstones, and so took all the room for plans.
5. The smallest plan was always worked on first, and the queue of waiting sessions was rotated in a way that could skip one each time. Both now take turns.

The log showed the second and third. We found the others by reading, and mended all five together.

[Distance and credit](distance-and-credit.md) has since replaced the limit of 8 s, and the lulls that came after this.

## What is left

- The flap and the load must become as fast as they were. A join is not paced at all, and is at the limit of 100 ms.
- Many peers that flood at once each have the least credit, so the queue grows with their number.
- Stale routes that die after a graceful restart, a change of export policy and a client's own first table are not paced. That client's changes wait for its pass.

## The rules in full, at ff4447b3

A session may have only as much acknowledged input on its way as the cluster exports in about 50 ms (`node/pacing.rs`). A *marker* follows its routes
to every node, which answers once it has decided and sent them. The rest of a flood waits at the peer, behind a window that ends soon after the credit, so no other peer's change, and no withdraw
barrier, is behind it. What comes of a session's end or of a new import policy is paced in the same way. A slow client sets nobody's pace.
A long import policy lowers its peers' credit, by what it can make of a byte at worst.
Credit counts prefixes rather than bytes, and between sites it covers six round trips more. It starts at 320,000 prefixes a second at any distance, so a spike needs no warming up.
No flood is slowed below 58,000 prefixes a second until the queue reaches 250 ms. That is what others wait on a cluster that is short of processors, or behind many or costly floods.


Every node pays for each decision, so shards *postpone* a flood's unicast routes, and changes to them [merge](merging-floods.md) (`rib/select/postponed.rs`).

- **A flood** is the input of a peer that has to wait for us, once it has brought 512 new routes or 4,096 withdrawals in a row (`session/backlog.rs`). Churn is none, nor are routes with long attributes. Any other input has its route decided at once.
  Only some 16,000 of its routes are acknowledged ahead of the parser, as barriers wait for those.
- **A round** gathers until floods pause for 50 ms, or for 5 s. After a withdraw barrier it decides at the pace of a sweep. Those decisions are proven, and need no fallback.
  All nodes go through the table's positions abreast, so routes with equal attributes still share UPDATEs (`select/round.rs`).  A shard postpones 8,192 routes of a family at most, and none while routes take three quarters of their memory.
- **The log states** for each shard an index, and that shard postpones only what was acknowledged after it (`loc_rib/postponed.rs`). Each round raises it. End-of-RIB, the end of a refresh and the end of a restart wait until all shards have passed the index at which they began.
