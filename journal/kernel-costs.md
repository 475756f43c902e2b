# Kernel costs are a function of the tables and the log

## The problem

Bugs [3160](bugs/igp/bug-3160-half-a-table-is-kept.md), [3161](bugs/igp/bug-3161-cost-stays-too-low.md), [3162](bugs/igp/bug-3162-cost-changes-with-its-writer.md) and [3163](bugs/igp/bug-3163-dump-skips-living-routes.md) had two causes. What the nodes had shown before was in the writer's memory, and any dump was taken for a whole table.

Some memory is needed: the metrics 0, 40, 40 must still cost 0 after the first node's link has failed, and 40, 40, 40 must cost 40 if they always were so.

## The cost

Each node's accepted, last and former metric for each prefix is in pages of the log, in the same transaction as the costs. No shard reads those pages, so a change that moves no cost decides no route again.

| situation | what looks the same | rule |
| --- | --- | --- |
| One node's metric rises | its adjacency has broken | It counts only beside another node's rise. |
| All metrics but one rise | that daemon is dead, or that node has a path of its own | The lowest counts, so that node is believed. |
| One node's metric falls | it has a new link, or a wrong file | It counts after 10 s, and stays. |
| One node's route has no `rtt` | nothing | Only the kind of metric that half of the nodes have counts. |

A node that has left the configuration has no metrics ([3401](bugs/igp/bug-3401-removed-node-keeps-its-cost.md)).

Two rules were built and deleted, as each guessed at a fault and so was wrong in plain use:

- **A node that alone misses a rise is taken to follow.** With three nodes, that is any change that two of them see ([3402](bugs/igp/bug-3402-cost-rises-above-the-nearest-node.md)).
- **One node's fall counts only while it is shown.** The failure of a link that had come up late then moved best paths ([3403](bugs/igp/bug-3403-late-link-lets-one-node-move-paths.md)).

Options that were thought through, and not built:

- **No cost stays below all metrics beyond some time.** One node's broken link would then move best paths after that time.
- **Leave a stale node out.** The metrics 0, 41, 41 after 0, 40, 40 would cost 41, and not 1.
- **The median of the nodes' changes.** It needs no timer, but drifts from the lowest metric for good.
- **One node's fall never counts.** A repaired link would leave a cost too high for good.

What remains, as the tables cannot tell the situations apart: a rise that a crashed daemon has missed, and the repair of a wrong low metric that has lasted 10 s, look like one node's broken link. The cost stays too low until a second node shows a rise. In 0.3.0 a new writer ended that too, which was bug 3162.

## The reads

A route in a dump is real, so new routes and metrics count at once. Only a loss needs two equal reads. That alone fails in two ways: a daemon may pause in the middle of its table, and with one flapping prefix no two reads are ever equal. So after a change of over 100 routes within eight reads, and after a new writer's first read, a loss waits for eight reads without such a change. A prefix that eight reads in a row have lacked is lost although no two were equal, and growth does not excuse one that the table has just had ([3400](bugs/igp/bug-3400-growing-table-hides-a-dead-pe.md)). Until then the log stands in for the node, so the writer needs no earlier table.

The seeded search found three mistakes in the first version:

- A pause in the last 100 routes of an installation passed for a small loss.
- A dead daemon's late fall counted only while it was shown, so that node's next fault changed a cost.
- Flapping tables were calm in different rounds, and one node's loss was not logged while the others' were in doubt. A dead PE then stayed reachable.

A hand-over to another cluster and a cold start do not carry the nodes' metrics, so a rise that was held counts then.
