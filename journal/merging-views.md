# Many peers that are behind, each from its own view

## The problem

A backlog is the difference between a peer's view and the present, so only peers with the same view share it. [Following](exact-export.md) keeps those together for 2 s.
A flood that lasts longer than that, to readers of different speeds, left about 150 views of each page on a node with 240 clients: [bug 670](bugs/export/bug-670-lagging-crowd-is-encoded-alone.md).
One thread encodes a table and sends it to the standbys in about a second, so those clients needed minutes.

## The options

| option | why not, or why |
| --- | --- |
| Stop floods while the encoder is busy with backlogs | Slow readers would set everybody's pace (P6). On paper. |
| Let backlogs wait for the end of the flood, as under RT-constrain | The views at which peers fell behind still differ, and each needs the whole table. On paper. |
| One chunk for all views, with a section for each period, as under RT-constrain | The prefixes of one UPDATE are decided at several indexes, so it packs badly, and a peer takes about a slice for each UPDATE. On paper. |
| Another peer's step, and a correction that has only present states | It fails for a route that the other step withdraws or repeats, and so in every flap. On paper. |
| **A step to a later view that another peer pins, and then the step from there** | Both are ordinary differences, so nothing is repeated. |

The price is that a route which changed in both is sent twice, back to back. A peer passes a quarter of its changes at most, and only in a page that is pinned at 16 indexes or more.

## What each part gains

`kestrel-talking --threads 5 --prefixes 600000 --until load`, on 17 cores of a busy machine. These are single runs, and input ended after 35 to 40 s in each.

| | clients' MB/s, late in the flood | right after the last input |
| --- | --- | --- |
| before | 230 | not after 20 s, at 160 MB/s |
| merging | 260 | not after 15 s |
| and all begin at the first position once the table is calm; fewer sweeps of a link's chunks | 480 | **after about 3 s** |

**A wrong guess** was that merging alone would do. It encoded a fifth of what was sent, where we had expected a thirtieth. Each peer was at its own place in its round, so the cache would have had to
hold some fifteen steps of every page. And the many small chunks made replication's sweep, which went through all chunks for every 128 KiB, take a fifth of the thread.

## The search

`rib/export/tests/search` merges from two views on. Its judge now lets a pull send the state of a view that it passes, and checks that the same pull replaces it.

## Limits

- While the flood lasts, such clients stay far behind, and their backlogs take most of the first thread.
- Peers with a filter of route targets, in a refresh, under former rules or with shed values do not merge.
