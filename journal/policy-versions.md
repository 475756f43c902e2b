# Import and export policy that change together

## The problem

Operators mark routes on import and read the mark on export. One `apply` that renamed such a community switched export at
once, while [import followed shard by shard](reimport.md). For those seconds a customer's routes, which still had the old mark, were
withdrawn from upstreams. If the new mark was one that other routes had had, those leaked. We promise that each prefix follows
the old rules or the new, and this was neither.

## Options

| | |
| --- | --- |
| Hold export until all shards have been read. | Right, but nothing is sent for 3 to 5 s at four million paths. |
| Keep the old export rules until then. | The same mixture, the other way round. |
| Make the version part of a decision's hash. | The simplest to reason about. But every change of an IGP cost would put the whole table through the log, where now it proposes only what differs. |
| Switch export shard by shard. | A shard's new decisions come in several batches. And each switch is a pass over the whole table for each group, 256 times. |
| **Each decision names its version, outside its hash. Those that stay the same switch at the end.** | Chosen. Four bytes a decision, and one small statement for each shard. |

The map counts changes of the import rules. A shard's owner writes that *policy version* into what it proposes, and states in the
log when it has been through all of a shard's prefixes. Export takes the rules of the decision's version, or of the one stated for
its shard if that is later. A decision that the new rules left alone is right under both, so it can wait. The statements therefore count only
when the last shard has left a version, and a single change costs each group one pass over the table, as it did.

With changes back to back, a shard may skip a version. We first thought of one number for the whole table, the oldest version of
any shard. But a decision that is the same under versions 1 and 3 need not be under 2. So each shard keeps the versions that were
stated for it, and uses the first that is not older than that number. All this is in the log, and in copies of the table, so every node
comes to the same rules, and a session that moves goes on where it was.

The start of a change needs no pass, as the peer holds nothing of the new version yet. The cursor is only given the new name.

## Where the old rules are kept

Replicating the old configurations would have put several texts of up to 10 MB into each snapshot, and needed a command to drop them.
But every node in service has seen them already, and keeps them for as long as its table needs them. Only a node that starts in the middle
of a change lacks them. It stays out of service until the change is through, which delays its return by those seconds and no
route at all. If the others need it, because it holds a copy or nobody else serves, it comes in and its sessions wait.

A new session may get neither the old policy nor a mixture, so its first table waits too, if the change concerns it.

## What was seen

Three nodes and 640,000 prefixes. A customer and a transit have 20,000 each, and six upstreams are sent the customer's. Each change gives the
customer's routes the community that the transit's had. The customer announces another prefix every 20 ms.

| | customer's routes withdrawn, and transit's leaked, before (over all six) | after | longest delay of a new prefix, after |
| --- | --- | --- | --- |
| one change | 196,436 and 97,800 | none | 0.3 s |
| three in a row | 185,970 and 84,504 | none | 0.9 s |
| a node is killed and restarted in the middle | 212,182 and 104,520 | none | 0.4 s |
| a node crashes between two changes | 209,484 and 124,512 | none | 1.1 s |

The delays include those of the listeners, which were slow and on a busy machine.

## A wrong guess

The first version gave up a pass whenever the rules moved on, as export does for any new policy. With three changes in a row that happened
in the middle of a pass, so nothing was known about what the peers held, and they were sent 3.8 million needless withdrawals. A pass that leads to
the same newest rules is now finished first, unless it would announce a route under [rules that have ended](bugs/export/bug-189-pass-outlives-its-rules.md).

## What is left

While a change is under way, groups whose export rules it altered share no encoder.
