# What ranked decisions cost

**The problem.** With 50 locations and ADD-PATH, a cold start of `carrier` sent 28 to 88 GB between nodes, a node held 2.9 GiB, and finding a location's list was the largest function of a burst.
[We blamed the decisions' format](compact-paths.md#where-the-rest-is) for all three. **That was wrong for the first two.**

## What the bytes are

Counted in one cold start of `carrier --clients 100 --policies 1 --nodes 3 --prefixes 200000`, with no slow readers.

| between nodes | MB | share |
| --- | --- | --- |
| chunks, for standbys | 661 | 65% |
| journals, mostly input | 113 | 11% |
| the log, to two followers | 84 | 8% |
| the feed | 75 | 7% |
| the rest, such as framing | 77 | 8% |

Peers were sent 765 MB. Nearly each client has an update group of its own, so few share a chunk, and every chunk crosses to two standbys. The log had 60,000 distinct decisions of about 620 bytes, one for every three prefixes.

| a node's peak at full size, MiB | least and most of six |
| --- | --- |
| Adj-RIBs-In | 359 to 519 |
| shards, as owner and standby | 450 to 463 |
| the Loc-RIB, with its decisions | 300 |
| chunks kept as a standby | 105 to 194 |
| export's cache | 44 to 119 |
| resident | 1,695 to 2,017 |

That is the first 35 s of one run of `carrier --clients 100 --policies 1` on 32 vCPUs, with the two changes below. It was ended there, so it has no verdict.
Input was taken in about 6 s and decided by 11, and export's rate fell to that of the slow readers by 15.
About 400 MiB is in no account. The ids of ranked paths (`path_ids.rs`) and the allocator's partly used pages are suspects, and were not measured.

**So 1.5 GiB is missed, and no format of decisions reaches it:** they would have to take less than nothing.

## The index

| option | |
| --- | --- |
| **Sorted location ids, each with the number of its list's first entry.** | Chosen. A binary search of one array replaces a walk of all lists. Entries take 3 bytes instead of 5, and a location 5 instead of 4, so the size fell by only about 1%. |
| A location's position in the configuration. | On paper it saves 180 bytes. But a decision outlives its configuration, in views and as a fallback, so every old list of locations would have to be kept and copied. |
| A perfect hash in each decision. | On paper it saves 160 bytes, or 65 MiB a node. A location that the decision does not know would get another's list, and a decision in which few differ would need a second form. |
| Ids of 16 bits while they are distinct. | On paper it saves 90 bytes, with the same flaw, more rarely. |

The index was not timed in a burst.

## The Adj-RIB-In

Paths with ids lay in a B-tree, charged at 40 bytes each. A key's first four now lie in a hash table of 16-byte entries, under the hash of the key alone, and can be prefetched (`adj_in/numbered.rs`).
With both changes that small cold start took 29 processor seconds instead of 30, and 590 MiB instead of 635: one run each, so the time is within the noise.

**A wrong guess.** `BTreeMap::entry` had 8% of a load's samples, and we took it for that tree. It was the census, which counted each route just after its entry had been stored, and probably waited for that cache miss.
The census now counts an UPDATE's routes together. In two pairs of loads on three nodes that gave 32 and 33 processor seconds against 33 and 35, which shows no sure gain either.
