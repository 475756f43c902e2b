# How does a cluster remember each route's past?

An operator who tried 4833e38c flapped a prefix ten times, and found no trace in `explain`, `events` or the logs. BMP samples, and showed 7 of 20 brief withdrawals.
A history had to be alike on all nodes, bounded, and proof against a flood. It also had to be cheap on the thread that applies the log, which every decision passes on every node.

All figures are from four cores of a busy machine, built without LTO. Options that have no figure were reasoned about, and not built.

## What is written, and where

| option | verdict |
| --- | --- |
| keep the log's batches, and parse them for a search | Free for applying. But a batch has only the new decision. It cannot say whose path was withdrawn, nor whether a ranked decision changed its best path or only a backup, once the batch before is gone. Ranked decisions are also many times longer than their best paths. |
| a short ring for each route | A flood would touch only its own routes. But memory grows with the table, and each change costs a cache miss. |
| hand records to another thread | The queue needs a bound, and a starved reader then leaves gaps that differ from node to node. |
| **append a row as the change is applied, and keep no index** | Chosen. The old decision's peer is in a cache line that applying reads anyway. An IPv4 row takes about 10 bytes, and each batch has each new best path once. |

A search reads a copy on another thread. The copy shares all sealed chunks, so it takes the applying thread only the open one.

## Time and cause

The proposer puts its time of day before each batch, so all nodes have the same one. Nothing that routes reads it (I6). Clocks may differ, so changes are listed in the order of the log.

A shard's entry had no spare byte, so its five bits of causes share one with the mark of a shallow decision. They travel in spare bits of the change's number.
Causes add up until the route is decided. A standby does not weigh its input, so what a new owner finds changed has no cause, and is shown as found in a takeover.
`announcement` with another peer than before does not say whether the new path is better or the old one has become worse.

## What is forgotten

| option | verdict |
| --- | --- |
| the oldest | One full table wipes out last night. |
| the densest period | A flap during another peer's flood goes with that flood. |
| **what a token bucket refuses** | Chosen. Its rate takes a day to fill the room, so whatever is kept stays so long. |

The last 8 MiB are kept whole. As a chunk leaves them, each peer may use as much in one minute as is then left in the bucket, so the noisiest is cut off first.
Each entry's head counts its changes by peer, so a flood is forgotten without being read. What is forgotten is counted by the minute, with its eight worst peers.

- A peer's own flap in the minute of its flood can go with it. So can anybody's while all peers churn at once: after the reference load's burst, nothing was left of its worst prefix.
- At 128 MiB the bucket passes about 1.4 kB a second, which is some 14 changes with paths of their own. At the least budget it passes 12 bytes a second.
- The share is rounded down to a power of two. Nodes whose budgets differ by more than that keep different amounts, and each says so of itself.

## Restarts and hand-overs

The history is a function of the log and the share. A node that has copied the Loc-RIB begins an empty one, borrows another node's in the background, and appends to that what it has seen since.
From then on both thin alike. A flood that overtakes the copy makes it try again.

A hand-over carries no history: its entries would have to be a format that later releases read. The new cluster's begins with the routes that it copied, as announcements.

## Cost

`loc_rib_bench flaps`, without and with `history`, in nanoseconds of applying for each route. Each pair ran at the same time, and the machine was slower in the second row.

| | load | 5.4 million withdrawals and announcements |
| --- | --- | --- |
| at first | 605 to 726, 796 to 913, 676 to 754 | 393 to 450, 395 to 443, 348 to 404 |
| reading each best path once, and hashing few peers | 1,017 to 1,164, 994 to 1,076, 1,005 to 1,111 | 493 to 577, 500 to 581, 504 to 573 |

**The aim was a few nanoseconds, and a flood pays about 15% of applying.** The change in the second row gained nothing that these runs can show. A profile lays about 40 ns to the history, over half of it to copying into memory that is cold.
The next step would be to only count a peer's changes beyond some thousands in a second, as those are forgotten anyway.

`kestrel --nodes 3 --clients 40`, with its whole table, in one run:

| | |
| --- | --- |
| the history's share of the nodes' samples in `burst` | about 0.2% by name, and at most 0.8% more that is inlined; the counters had 1.6% |
| `history`, 15 calls during the bursts and the withdrawal | 16 to 55 ms |
| `show churn`, 16 calls | 23 to 86 ms |

Just after a flood of a million routes, with six nodes and a test run on the same cores, one `history` took 675 ms. A search of a full 128 MiB was not timed.

## Evidence

`history_agrees_with_bird.py` found BIRD's log equal to the history, 290 changes, while each node in turn died and returned. The simulator compares every node's history with the decisions against which it checks the clients.

## What went wrong

- Beyond 32 changes in a minute, a route's were always merged. In the case with BIRD that left 56 of 77, with the bucket full. Merging now waits until an eighth is spent.
- A merged change counted wholly against its last peer. Changes are now merged by route and peer.
- A route that a new policy let in passed for one found in a takeover, as only routes with an earlier decision are marked for a new version.
- In the least budget the account of what was forgotten had room for 14 hours, and so cut the day short.
