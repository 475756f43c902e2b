# Merging floods that overlap or follow each other

**This was built, and taken out again.** It is [a patch](../experiments/merge-floods.patch), and bug 482 is open. A client that joined while routes were postponed got its End-of-RIB before routes that had been acknowledged
before it connected: 731,680 of 800,000 in one test (bug 630). With graceful restart that is a gap. Waiting for only one barrier can do the same, for up to 200 ms, so that went too.

**To take it up again,** a first table's End-of-RIB, and the end of a refresh, must wait until every shard has decided what it had postponed when that table began. A statement in the log could say so, as one does for policy versions.
It must count routes and not wait for an empty list, or an endless flood keeps End-of-RIB away. The rest of this file describes the patch.

**The problem.** [Pacing](urgent-before-bulk.md) keeps a flood at its source until all before it has been exported. So nothing merges. A load of four million paths made 2.5 million decisions for 1.1 million prefixes,
and each of four flaps in a row was sent in full (bug 482). Every node applies and encodes every decision, which costs it some 2 µs. Storing a path costs 0.6 µs, on two nodes.

## The options

| option | why not, or why |
| --- | --- |
| More credit | The queue then lies at export, where all are behind it. With 64 times the credit, bystanders waited 3.9 s. |
| [Postpone new routes](large-changes.md) while two sources exceed a rate | It halves a load, but does nothing for flaps. No rate tells a paced flap from a burst: on a busy machine both bring about 100,000 routes a second. |
| One paced queue for all changes | Input and the queue would share one signal, so nothing would make input run ahead. On paper. |
| Postpone every flood | Each node then decides at its own pace, and routes that came in one UPDATE leave in several. One flap has nothing to merge. |
| **Postpone floods that overlap, or that last** | The session knows that its peer has to wait, and labels its routes. |

A postponed route counts as queued, like one that a sweep has found, and takes its turn from the sweeps' credit. So no rule of the withdraw barrier changes.
While floods are *gathered* no postponed route is decided. Markers then return quickly, and the peers' credit grows to what parsing can take.

- Any input that is not labelled has its route decided at once, also if its path loses.
- A new route is decided at once. One with no path left waits only for its barrier, as before.
- A barrier has mostly gone by when a postponed route is decided. It is then proposed as proven, which saves every node a fallback and a second change.
- Only unicast is postponed. In other families a route can move to another key, and its withdrawal must not overtake it.

## Figures

Six nodes with one thread each, 450 clients and Kestrel's table, on 17 cores of a busy machine. One run each. The second run also had the shared stream and the new credit.

| | decided as they come | gathered |
| --- | --- | --- |
| `back-to-back` | 37.1 s | 11.5 s |
| its bytes to peers, and between nodes | 29.1 and 7.8 GB | 13.8 and 1.4 GB |
| peak memory of a node | 700 MiB | 504 MiB |
| `load`, bytes to peers | 1,350 MB, on four and five nodes | 800 to 840 MB |

## One flap is proven first

A decision that goes out unproven changes its row twice, and export looks at it twice for each group. In a flood nobody gains from that haste. So its routes wait for one barrier, which keeps the nodes in step.
`kestrel` on 32 quiet cores, aged for 6 s. Each figure is one run.

| a single flood is | `withdraw` | `announce` | bytes to peers |
| --- | --- | --- | --- |
| decided as it comes | 7.1 s | 8.1 s | 26 and 20 GB |
| gathered from its third second | 6.8 s | 6.2 s | 30 and 23 GB |
| gathered at once | 6.2 s | 5.1 s | 32 and 25 GB |
| proven first, and markers wait for that | 6.1 s | 6.8 s | 27 and 21 GB |
| **proven first, and markers do not** | 5.3, 5.2 s | 5.2, 5.5 s | 27 and 21 GB |

Those trials had no limits, and sent all frames on the sender threads. The product lets 16,384 routes of a family wait, for 200 ms at most, and only after a flood's first 65,536, so that catching up after a death never waits for a barrier.
On the same machine `load` took 4.3 to 5.9 s in seven runs, and `back-to-back` 10.0 s.

## Wrong guesses

- That a flood is over once it has brought nothing for 80 ms. A paced flood often pauses for longer, so none ever lasted. It now ends when its session sends a route without the label, or after 500 ms.
- That new routes may wait too, as no peer holds them. A client that joined meanwhile then got its End-of-RIB up to 6 s before prefixes that had been acknowledged before it connected (bug 630).
  All figures above were taken with that fault, and those of `load` gain most from it. Its time without is not known. To postpone new routes again, the log must say when first tables have to wait.
  That is also what is left of the bug: a route whose present decision is hidden from the joining client can still follow its End-of-RIB. In a test that was 732,816 routes of 800,000.
- That a restart of the cluster could simply wait for the postponed routes. One peer that flooded on kept End-of-RIB away. Nothing is postponed during a restart.

## The price

A route of a gathered flood reaches clients up to 4 s later than it might have, although the last of them does so sooner. Meanwhile they keep the old one.
