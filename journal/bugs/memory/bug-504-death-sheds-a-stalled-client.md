# Bug 504: a node's death takes room from a stalled client

The old values of stalled clients may take what routes leave of seven eighths of their share (`Budget::stalled_bytes`). When a node dies, the
survivors take on its shards, so that room shrinks. Values that did fit are then shed, and the client is sent routes and withdrawals that it does not need.
Its table ends up right. But P1 says that a fault with quiet input causes no UPDATE.

With three nodes of 256 MiB, routes took 51% of their share, and 56% after a kill. One of two stalled clients got 19,000 needless withdrawals in both runs
with the kill, and none in both without. With a seventh fewer old values, the kill caused none.

| option | why not, or why |
| --- | --- |
| Reckon the room as if a node were already lost | The estimate moves while shards are read and freed, so values that just fit are still shed. |
| Shed only after the table has changed | It keeps the letter of P1, but a real network is never quiet. |
| **Lift the limit until the cluster is whole again** | Stalled clients then borrow the share for all old values. Afterwards only what would not have fitted anyway is shed. |

If the inherited routes need that share too, old values still give way, as the budget comes first (P6).

That remains open. In `inherited_routes_shed_stalled_clients.py` a survivor inherits 36,000 routes, and two of its ten stalled clients got 10,800 needless withdrawals. Without the kill they got none (one run each).
The survivor cannot hold both within its budget. It could refuse the copy, which leaves a session with two until the clients read on, or keep room for any node's routes free, which sheds the same values sooner (the first row above).
So this is [bug 457](bug-457-needless-updates.md) reached by another way, and I see no other attempt.

**Test.** `death_sheds_a_stalled_client.py`. The case above is expected to fail.

**A second reader** has since found that what is left [is no limit](../../checked-limits.md).
