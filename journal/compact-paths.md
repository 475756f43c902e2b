# Compact paths, and prefetching

## The problem

A study of 4833e38c counted what one path costs on one core: 460 to 790 ns to import and store, 690 to 1,100 ns a prefix to decide, and 350 to 580 ns on every node to apply.
A cache miss took 290 to 350 ns, or 13 to 17 when many overlapped. The old read-ahead made whole lookups, which branch on what they load, so few did overlap.

A path took 28 bytes in a block for each route, in the order of arrival. A ranking read the attribute set of every path, and so did the test whether a change is outranked.

## The paths

| option | |
| --- | --- |
| 8 bytes a path, with its merit in its set (the study's plan). | Each comparison is then a cache miss, and a set outgrows its cache line. Not built. |
| Intern merits, and keep an id in the path. | A further table with counts, which AIGP would fill. Not built. |
| **16 bytes: the merit in four, and a one-byte hash of the next hop.** | Chosen. |
| Sets in one array of our own. | It would redo the allocator's size classes to save 8 bytes a set. Not built. |

- The short merit keeps the order of merits. A value that does not fit cuts it off, and the set then keeps the whole: AIGP, MAC mobility, LOCAL_PREF from 65,535, and AS paths from 255.
- Paths lie in that order, so a decision reads a prefix of the list. Next hops whose hashes collide only make that prefix longer.
- A route's only path lies in its entry. A list of more than 48 has a hash index from a path's name to its merit.
- The ranker knows a repeat by the ids of the leading paths, where it used to copy and compare their attributes.
- What was last proposed is one hash, with the payload folded in.

## Prefetching

The study's patch computed the address of a bucket from hashbrown's private layout, and needed `unsafe`. It saved 12 to 14% of the nodes' processor time in most pairs of runs.
Now a lookup is taken in steps through public calls: `iter_hash` reads only the tags, and its first item is a reference that has not been read. The crate `branches` has a safe prefetch.
The price is that the tags are loaded and not prefetched, and that the place of a new key is not known beforehand.

## What it gains

The commits up to "loc-rib: prefetch what applying a batch reads and writes", against the one before them, in turns on 32 idle cores, built with LTO. Medians of three, and nanoseconds a path unless a row says otherwise.
The layout and the prefetching were **not** timed apart.

| `input_bench` | 4 feeds, before | after | 8 feeds, 50 locations, two paths, before | after |
| --- | --- | --- | --- | --- |
| import and store | 439 | 443 | 659 | 472 |
| decide | 321 | 236 | 1,554 | 1,186 |
| withdraw a feed, and decide | 361 + 246 | 350 + 179 | 617 + 1,502 | 304 + 1,110 |
| announce it again, and decide | 453 + 250 | 425 + 179 | 687 + 1,504 | 444 + 1,104 |
| release a shard | 118 | **175** | 176 | 190 |
| bytes, with sets | 93 | 84 | 100 | 93 |

| the lab, each run | before | after |
| --- | --- | --- |
| `kestrel`, load | 6.8, 7.2 s | 6.6, 6.8 s |
| withdraw | 5.4, 5.4 s | 5.0, 4.9 s |
| announce | 6.1, 6.0 s | 6.1, 5.9 s |
| `services`, connect | 21.0, 20.9, 17.2 s | 17.6, 21.8, 17.5 s |
| a node's peak memory | 2,029, 2,181, 2,066 MiB | 1,828, 1,943, 1,809 MiB |

One `kestrel` run of each gave no result, most likely because it was stopped after 55 s. So a cluster gains 8% in a withdrawal, and 12% of its memory with VPN routes. The other differences are noise.

With 1,000 paths to each of 200 prefixes, a load fell from 12.6 to 2.0 processor seconds. Changing them all took 4.5 s against 3.9, and withdrawing them 2.6 against 1.8 (one pair on busy cores, and only the old program had LTO).
Those paths all tie. A choice among ties has since stopped sorting them unless MED matters, which was not timed.

## What failed

**Keeping each lookup's iterator between two loops.** Collecting 32 or 256 of them into an array copied kilobytes for each UPDATE and each batch. In the runs above the Adj-RIB-In took 187 ns against 155, and a load of the Loc-RIB 458 against 397.
With one loop, on a busy machine and without LTO, the Adj-RIB-In and that load are as quick as before, churn in the Loc-RIB is 13% quicker (two pairs), and a load of VPN routes 11% (one pair).

**The study's 12 to 14% was not reached.** It prefetched the tags and the place of a new key too, which the public calls cannot do. Most UPDATEs have one or two routes, so the Adj-RIB-In has little to overlap without reading ahead across them.

## Where the rest is

Profiles of three nodes before these changes, with a fifth of each load:

- `carrier --clients 100 --policies 1`: the shards, the Adj-RIB-In and the Loc-RIB have about a fifth of the workers' time under their own names. Export and reading a decision's lists have as much.
  The nodes sent each other 3.5 GB for 280,000 prefixes, as each ranked decision repeats its paths and names each location. That format, and not the store, is the next thing to shrink.
- `services`, all phases: export 11%, sessions 10%, the Loc-RIB 9%, the shards 6%, the kernel 13%. No function of ours has over 4%. A VPN row of the Loc-RIB has 60 bytes, of which its key and label use 17.
