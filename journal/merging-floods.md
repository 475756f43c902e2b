# Merging floods, in rounds

**The problem.** [Pacing](urgent-before-bulk.md) keeps a flood at its source until all before it has been exported. So nothing merged. A load of four million paths made 2.5 million decisions for 1.1 million prefixes,
and each of four flaps in a row was sent in full (bug 482). Every node applies and encodes every decision, which costs it some 2 µs. Storing a path costs 0.6 µs, on two nodes.

## What binds

`kestrel` without its bursts, on 32 quiet cores. Each figure is one run, with the nodes' processor time in brackets.

| | `load` | `withdraw` | `announce` |
| --- | --- | --- | --- |
| paced, and decided as they come | 10.3 s (196) | 7.2 s (124) | 8.1 s (141) |
| the same with three threads a node | 8.0 s (189) | | |
| no pacing: a queue of 3 s | 7.4 s (123) | 8.1 s (128) | 5.6 s (88) |
| the first design below, also for new routes | 5.1 s (73) | 5.5 s (87) | 5.5 s (89) |
| and [bulk on the sender threads](../experiments/bulk-to-senders.patch) | 4.6 s (58) | 5.5 s (86) | 5.6 s (91) |
| and a queue of 100 ms | 5.6 s (83) | 6.3 s (98) | 5.8 s (93) |

In the first row the workers were busy for 80 to 96% of the time. So work binds, and credit does not. A `join` sends as many bytes as a flap in 2.2 s (39), and the lab's peers take 30 to 48 s more in a flap.

## What we do

- **The session labels a flood.** Its peer has to wait for us, and has sent 512 new routes or 4,096 withdrawals in a row. No rate would do: on a busy machine a paced flap and a burst both bring 100,000 routes a second.
  A flood that only replaces routes [was added later](joins-under-change.md).
- **Shards gather floods in rounds,** until they pause or for 5 s. Markers then return quickly, and credit grows to what parsing can take. One barrier proves all that was gathered, which saves every node a fallback and a second change.
- **A postponed route counts as queued,** like one that a sweep has found. So no rule of the withdraw barrier or of policy versions changes. Input without the label has its route decided at once, also if its path loses.
- **The log says since when each shard postpones,** and a shard does not begin before that statement has come back and a barrier has followed. A table begins with a proof that its node is current, so it sees every statement that matters.
  End-of-RIB waits until all shards have stated a later index, and until the peer's ranges are as new as that. Each round raises the index, so an endless flood costs two rounds at most (bugs 630 and 631).
  A new owner inherits the statement, and takes it back after its review.
- **All nodes decide by home, abreast.** A node whose credit allows more tells the others how far it has gone, and they follow. There is no leader, and a node that is out of step goes by its own credit.
- **Announcements wait for no stalled barrier.** After 1 s a round goes on unproven, and does not raise its index. A node whose routes take three quarters of their memory postpones nothing, as growth is charged by the input that comes with it.
- **Only unicast is postponed.** In other families a route can move to another key, and its withdrawal must not overtake it.

## What each step gained

Single runs on 32 quiet cores. Here `withdraw` is that of `kestrel-bystander`, without ageing.

| | `load` | `withdraw` | its bytes | bystanders' p99 |
| --- | --- | --- | --- | --- |
| rounds that go shard by shard | 6.5 s (85) | 6.9 s (124) | 32 GB | 229 ms |
| with sorted keys, passes of up to 32,768 changes, and freed pages kept | 4.5 s (56) | 6.3 s (118) | 33 GB | 171 ms |
| and huge pages, for 70 MiB more | 4.9 s (70) | 5.9 s (109) | 32 GB | 268 ms |
| and sender threads, a longer queue and passes twice as far apart | 4.3 s (53) | 6.1 s (102) | 33 GB | 188 ms |

Like the second row, `back-to-back` took 8.2 s, the load of `kestrel-sites` 8.1 s, and `peel` on five nodes 5.9 s.

Then nodes went by home, each trip added 3,000 routes and not 6,000, and only 16,000 routes were acknowledged ahead of the parser. Those three were not timed apart. Floods were still labelled after 16,384 changes of any kind.
The host was noisy for the first four of these single runs, as `join` shows, which takes 2.2 s on a quiet one. A star marks passes of up to 32,768 changes, which the product does not have, as no run showed that they help.

| | `join` | `load` | `withdraw` | its bytes | bystanders' p99 |
| --- | --- | --- | --- | --- | --- |
| `kestrel-bystander` | 3.4 s | 8.0 s (111) | 8.9 s (139) | 23 GB | 122 ms |
| with a queue of 25 ms while gathering, and freed pages kept* | 3.7 s | 6.9 s (80) | 11.8 s (156) | 25 GB | 177 ms |
| with 6,000 routes and 35 ms a trip, and freed pages kept* | 2.7 s | 5.1 s (67) | 8.0 s (126) | 24 GB | 139 ms |
| `kestrel`, with freed pages kept* | 2.4 s | 5.0 s (73) | 5.6 s (74) | 24 GB | |
| `kestrel`, quiet | | 4.4 s (59) | | | |
| `kestrel-sites`, quiet, with that queue of 25 ms* | | 7.3 s (67) | | | |
| `kestrel-kill` on five nodes, quiet and without its deaths* | 2.0 s | 2.9 s (31) | `peel`: 4.3 s (48) | 29 GB | |

Bystanders were timed for the first 5 s of the withdrawal. In the fourth row `announce` took 5.6 s (68) and 21 GB.

## What is left

- A load is 2 s of input and 2.3 s of deciding. One node is full during the input, most likely by parsing several full tables as owner and standby.
- A flap takes 70 s of the nodes' processor time and 28 of the lab's, which is 3.1 s of 32 cores. Its second of input does not overlap the rest, and workers are then busy for only 70% of the time, which is the price of a short queue.
- Bystanders wait longest in a flood's first half second, before the shards' statements are in force.

## The options

| option | why not |
| --- | --- |
| More credit | The queue then lies at export, where all are behind it. With 64 times the credit, bystanders waited 3.9 s. |
| [Postpone new routes](large-changes.md) while two sources exceed a rate | It halves a load, but does nothing for flaps. |
| One paced queue for all changes | Input and the queue would share one signal, so nothing would make input run ahead. On paper. |
| Let small changes overtake in export | A view would need an index for each class. On paper. |
| Have each first table ask all shards to flush | Every table would wait for the slowest feed, also when nothing is postponed. On paper. |

## The first design

It is [a patch](../experiments/merge-floods.patch), and was in the product at 70715502. It gathered only floods that overlapped or had lasted 3 s. A single flap waited for one barrier instead, 16,384 routes and 200 ms at most.
Nothing told export what was postponed, so a client that joined got its End-of-RIB before 731,680 of 800,000 routes (bug 630). Deciding new routes at once did not mend that, as a present decision can be hidden from the client.

`kestrel` on 32 quiet cores, aged for 6 s, one run each:

| a single flood is | `withdraw` | `announce` | bytes to peers |
| --- | --- | --- | --- |
| decided as it comes | 7.1 s | 8.1 s | 26 and 20 GB |
| gathered from its third second | 6.8 s | 6.2 s | 30 and 23 GB |
| gathered at once | 6.2 s | 5.1 s | 32 and 25 GB |
| proven first, and markers wait for that | 6.1 s | 6.8 s | 27 and 21 GB |
| proven first, and markers do not | 5.3, 5.2 s | 5.2, 5.5 s | 27 and 21 GB |

`load` took 4.3 to 5.9 s in seven runs, and `back-to-back` 10.0 s. On six nodes of a busy machine `back-to-back` fell from 37.1 s to 11.5.

## Wrong guesses

- That the order of a round does not matter. A tenth of the lab's prefixes lie far from their origin's others, and each took an UPDATE of its own.
- That equal credits stay equal. One that is only ever multiplied does not, so each trip now adds the same amount to every node's.
- That markers see every queue. They set out behind the parser, which had never been the slowest stage before.
- That a peer which makes 16,384 changes without catching up is flooding. On four busy nodes, plain churn then seems to have been gathered, and waited 3.6 s and not 1.
- That a restart could wait until nothing is postponed. One peer that flooded on kept End-of-RIB away.

## The price

- A flood's first routes reach clients up to 5 s later than they might have, although its last do so sooner. Meanwhile clients keep the old ones.
- A table that begins during floods gets its End-of-RIB up to two rounds later.
- Input goes quiet sooner, so more of the work falls within P3's 30 s. It is two million routes of a family at most, and after 8 s a round gives way less and less.
