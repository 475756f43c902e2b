# Kernel costs are a function of the tables and the log

## The problem

Bugs [3160](bugs/igp/bug-3160-half-a-table-is-kept.md), [3161](bugs/igp/bug-3161-cost-stays-too-low.md), [3162](bugs/igp/bug-3162-cost-changes-with-its-writer.md) and [3163](bugs/igp/bug-3163-dump-skips-living-routes.md) had two causes. What the nodes had shown before was in the writer's memory, and any dump was taken for a whole table.

Some memory is needed: the metrics 0, 40, 40 must still cost 0 after the first node's link has failed, and 40, 40, 40 must cost 40 if they always were so.

## The cost

Each node's accepted, last and former metric for each prefix is in pages of the log, in the same transaction as the costs. No shard reads those pages, so a change that moves no cost decides no route again.

| situation | what looks the same | rule |
| --- | --- | --- |
| One node's metric rises | its adjacency has broken | It counts only beside another node's rise. |
| All metrics but one rise | that daemon is dead, or that node has a path of its own | That node is taken to have risen by as much as the others' lowest, until it changes or they fall back. |
| One node's metric falls | it has a new link, or a wrong file | It counts after 10 s, and only while it is shown. |
| The same in a prefix's first 30 s, or after the others' fall | the IGP is converging | It counts after 10 s, and stays. |
| One node's route has no `rtt` | nothing | Only the kind of metric that half of the nodes have counts. |

Options that were thought through, and not built:

- **No cost stays below all metrics beyond some time.** One node's broken link would then move best paths after that time.
- **Leave a stale node out.** The metrics 0, 41, 41 after 0, 40, 40 would cost 41, and not 1.
- **The median of the nodes' changes.** It needs no timer, but drifts from the lowest metric for good.
- **One node's fall never counts.** A repaired link would leave a cost too high for good.
- **One node's fall stays once it has lasted.** A repaired wrong file would leave it too low for good.

What remains, as the tables cannot tell the situations apart: a node with a path of its own has a cost above its metric while all others have risen, a wrong low metric that lasts 10 s moves best paths until it is repaired, and so does the failure of a link that only one node has gained later.

## The reads

A route in a dump is real, so new routes and metrics count at once. Only a loss needs two equal reads. That alone fails in two ways: a daemon may pause in the middle of its table, and with one flapping prefix no two reads are ever equal. So a change of over 100 routes, a flapping table and a new writer's first reads wait until the table's size has stayed within its earlier range for eight reads, and then only what all of those lacked is lost. Until then the log stands in for the node, so the writer needs no earlier table.

The seeded search found three mistakes in the first version:

- A pause in the last 100 routes of an installation passed for a small loss.
- A dead daemon's late fall counted only while it was shown, so that node's next fault changed a cost.
- Flapping tables were calm in different rounds, and one node's loss was not logged while the others' were in doubt. A dead PE then stayed reachable.

A hand-over to another cluster and a cold start do not carry the nodes' metrics, so a rise that was held counts then.
