# How are `why`, searches and the preview of a change answered at no cost to routing?

An operator's first questions had no answer. Three different filters all gave "refused on import, by policy, for its attributes or first AS, or as a loop". A search by community was `grep` over a listing, and took 2.8 s
for 569,000 prefixes. With `le 25` typed for `ge 25`, `diff` said only that no session is reset, and a client fell from 569,043 routes to 7,696.

A router answers these from what it records as it goes: a flag on each refused route, a counter in each term, an Adj-RIB-Out for each peer. Here all of that would
lie in the paths that set propagation time, and would have to move with each session and shard.

**So nothing is recorded, and the rules are run again.** Adj-RIBs-In hold every route as it came, and import, best path and export are pure functions (I6). A routing thread copies an *excerpt*:
the lowest keys of a shard, with each attribute set once, bounded in routes and in bytes. The API's thread runs the same functions on the copy, under guard and in slices of 2 ms.
Excerpts also replaced the pages of plain listings, so there is one way to read either table.

## Options

| question | options | chosen |
| --- | --- | --- |
| Where does a preview run? | On all nodes, each with a share of the shards, as in `experiments/day-two-and-speed.patch`: 3.7 s for 4 million paths on four nodes. Or on the node that is asked: 3.3 s for 3.3 million paths, with three nodes on four cores. | The node that is asked. To share the work, every node must compile a file that may never come into force, within its memory budget, and a share must be dealt again when its node dies. The price is that more nodes do not make it faster, so `diff` stops after 15 s and says what share it has tried. `apply` [goes on](bugs/previews/bug-1892-change-after-a-partial-preview.md). |
| Where do its paths come from? | The shards, or the sessions. | The sessions. Shards hold only what the old import accepted, as that left it. |
| How are 1,200 peers weighed? | Each by itself, or by *audience*. | Peers whose rules are equal under both configurations are weighed once, and corrected only for their own routes. Those that the change cannot affect are not weighed. |
| How is a small table read? | One round trip for each of 256 shards, or several shards at once. | Several, by the number of routes and of sources. |
| Where does export's reason come from? | Export returns it, or it is worked out afterwards. | Import returns its reason. For export, the verdict is export's own, and only the reason is worked out again (`inspect/outbound.rs`), because the encoder was being replaced at the time. A test over random configurations fails if a withheld path has no reason. Moving that into export would remove the second list of rules. |
| Is a route *sent*? | Compare the peer's cursor with the decision's index, or go by its lag. | Its lag and its backlog. A cursor says nothing of bytes that wait for the peer's window, and the answer claims only what those two show. |
| Is `why` an answer of its own? | The patch had one, beside `explain --to`, which still said `best` of a withheld route. | One function. They differ only in which prefix an address stands for: `why` takes the longest that is announced, since a default route would otherwise hide every refusal. |

## What it costs

[The manual](#how-long-the-commands-take) has each command's time. A search with `--to` first ran export for each of 1.1 million routes, and took 1.1 to 1.4 s. Skipping the routes of a decision and class that has
already given nothing brought that to 0.22 to 0.27 s.

One prefix was changed every 15 ms or so, and timed from an upstream to a client, while the client's node was asked without a pause. Three nodes shared four cores of a busy machine, with 3.3 million paths. Three alternating runs of 5 s each:

| meanwhile | p50, ms | p99, ms |
| --- | --- | --- |
| nothing | 2.9 to 3.4 | 7.3 to 12.4 |
| searches | 4.2 to 5.1 | 9.9 to 12.5 |
| previews | 3.4 to 4.1 | 8.3 to 15.0 |

Left to do: an Adj-RIB-In is fetched in 256 round trips, one after another, which is 9 s between nodes that are 30 ms apart. Searching at the session's owner would end that, and would share out the 1.8 s of `--all`.

## Checks

The preview's cache of export's results was first keyed by the rules' fingerprint, with zero for the table. A peer that a change leaves with no family also has zero, and so seemed to keep its routes.

`inspect/tests.rs` holds the preview's numbers against real shards and real export under both configurations. `answers_match_the_wire.py` holds them against what clients then receive, while a node dies.

## How long the commands take

Three upstreams with the same prefixes, on three nodes that share four cores of a busy AMD EPYC, so the figures are rough. `PREFIXES=1100000 testing/cases/answers_match_the_wire.py` repeats the first two columns.

| | 12,000 prefixes | 1.1 million | the same, with a round trip of 30 ms between nodes |
| --- | --- | --- | --- |
| `why` | 0.01 s | 0.01 s | |
| a search of the best paths, or with `--to` | 0.02 s | 0.15 to 0.3 s | |
| a search with `--from` | 0.03 s | 0.5 s | 9 s, unless its owner is asked |
| a search with `--all` or `--refused` | 0.08 s | 1.8 s | |
| `show peer` | 0.03 s | 0.2 to 0.6 s | 9 s, likewise |
| `show policy` | 0.07 s | 1.2 s | |
| `config diff` | 0.1 s | 3.4 s; 6.7 s with 20 more export policies | 12 s |

A lookup by route distinguisher, route target, plain prefix or MAC took 0.24 to 0.38 s among 500,000 VPN routes, in one run on three cores.

## The rules in full, at ff4447b3

A node that wakes from a pause cannot tell by any timer that it is behind. So every answer of the API begins with a *proof* (`cluster/member/membership/proofs.rs`): the leader says how far the log
has got, a quorum says that it knows of no later leader, and the node waits until it has applied that much. Of a slot or a shard, only the word of its owner in that map counts.
A peer's first table, and each refresh, waits for such a proof too (`node/sessions/proofs.rs`).
Each event has one author, and nodes copy those that they lack from each other (`control/src/events/log/mod.rs`).

Routing records nothing for the operator's questions. A routing thread copies a bounded *excerpt* of one shard, and the API's thread runs import, the decision process and export on it again (`rib/inspect`).
That gives listings, searches, `why`, the counts by peer and term, and the preview of a change.
