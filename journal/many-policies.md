# Hundreds of policies and locations

## The problem

One thread on each node encoded every update group, and sessions are placed by address, so every node has nearly every group. A study of f675947c measured 56 ns a route for each further
group that filters, wanted or not, and 320 to 375 ns for one that edits. 300 policies that each pass 1% of 4M routes loaded in 42 to 49 s, and one in 5.

`many-policies` is that load, and `carrier` the Internet profile. With a tenth of its prefixes, `carrier` first took 43 s. Its profile showed a second ceiling: with 50 locations and ADD-PATH
a path took 40 µs to decide, and a prefix 2.4 KB for its path ids, which the budget did not count.

Unless they say otherwise, figures here are single runs on 17 cores of a machine with a load average of 60 to 200.

## Several encoders

| option | |
| --- | --- |
| An exporting stage for each thread. | Each would hold the table's lock against applying, and floors, retention and the order of messages would need to be agreed between them. Not built. |
| Divide one step's rows between threads. | A small pass has too few. Not built. |
| **One stage whose encoders take each step side by side.** | Chosen. Nothing outside the stage changes, and the simulator runs them in turn. |

An update group has one encoder. Up to four groups stay on the first, so the reference load starts no thread. Peers with RT-constrain were at first to be dealt out by slot. But cutting their slices
is a tenth of the cost, and each encoder would have made the chain again.

Three things had to follow.

- A step's work grows with the groups. With 256 KiB for a hundred of them, each got a sliver.
- Applying then gets as many more slices. It had 64 KiB a turn, which is 80 decisions for 50 locations.
- The advertisement interval grows by 150 µs for each group, up to 25 ms. Each group's pass crosses to the standbys however little it has.

## The sieve

A policy that rejects by default names the communities, ASes or address blocks of which a route needs one. An index of those leads from a row to its groups, whatever they edit.
It is only a necessary condition, and the ordinary encoder still runs the policy.

By itself it gained nothing: 36 s against 32 for 1M routes on three nodes. It reads a row once for all groups that ask *from the same view*, and in a load each peer soon has its own.
So the latest changes are now encoded for all such groups when the first asks, and the others follow from the cache (`convoy.rs`). That still took 36 s. Counting the steps showed why:
half of the time went to peers that had lagged for longer than the cache kept such steps, and half to 8,000 tiny passes. A longer life and the longer interval went in together.

Not built: a log of changed homes for each group. It would not depend on views, but a first table would still need the sieve.

## Many locations

Only the IGP cost depends on the location. So the other steps are worked out once for each sequence of picks, and path ids once for each distinct ranking. Neighbouring prefixes with the same paths share the result.
The deciding threads took 84 s for 2M paths before, and 17 s after, with 400 clients in place of 2,500. In export, finding a location's list in a decision was the largest item, at a tenth.
A route whose chosen paths are the same as before is now passed over, and a group that takes one path reads no list if all locations agree on it.

## Placement

With 100 groups on six nodes, a group has four clients a node, and they read at different speeds. So nearly every client's table is encoded for itself, and crosses to two standbys.

An experiment gave each policy's clients addresses that hash to one node. It was the better placement, and [was built later](placement-by-group.md).
The kernel's filter and every stage find a slot from the address alone, and a peer with a session, stale routes or a hold-down cannot change its slot. There are two ways.

- Hash only the block of addresses, such as a site's /26, in ranges that the operator names. The filter needs one mask. It helps only if groups follow the address plan, and all nodes must agree on it for the cluster's life.
- Keep a table of peers in the map, whose entries never change. Classic BPF has no room for 2,500 of them.

## Figures

On 32 vCPUs (AMD EPYC), single runs. Each was cut off by a time limit before its report, so only the phases that ended were judged, and only as to convergence. No burst's p99 is known.

| | |
| --- | --- |
| `many-policies` load | 16.4, 16.5 and 20.8 s |
| the same with one policy | 16.4 s; by their progress, about 11 and 15 s |
| its burst of 10 s | converged after 10.1 s |
| `carrier` with a fifth of its prefixes, slow readers at 2 to 8 MB/s, and four threads: cold start | 32 s on 12 busy cores, while its processors waited 227 s for their host |
| the same with each group on one node | 17.5 s; they waited 90 s. Its burst of 15 s was taken in after 13 to 18 s |
| `carrier` with a tenth of its prefixes, as it is now: cold start, until the slow readers were right too | 22 s, for 20 GB |
| its burst of 15 s | a sixth of the input was held back, and the last of it for 56 s |
| `kestrel --nodes 3 --clients 20` load | 3.9 and 4.3 s |
| the same with 11M prefixes in 40M paths | half of the input after 35 s, so about 17 times as long. The cause is not known |

**`carrier` misses its targets**, and has not been run at full size. Its clients are sent about 140 GB. The lab's peers, the forwarders and the sessions take 5 to 6 s for each GB, which is 25 s of all 32 cores.
Encoding takes about 15 s for each GB that is not shared, or another 65 s. The lab would need about 90 GiB to judge it.
