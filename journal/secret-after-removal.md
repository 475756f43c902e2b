# A secret after each removal

## The problem

A removed node keeps a valid certificate, and knows the cluster's id. A node without a leader must heed callers that it does not list, as its disk may be old
([bug 222](bugs/bootstrap/bug-222-bad-disk-after-replacements.md)). So after a loss of power, that key could give a forged record to every node
([bug 106](bugs/bootstrap/bug-106-removed-node-in-a-rewritten-file.md)). A test with a forged record of a higher rank showed all sound disks taking it.

## The options

Only the last was built. The others failed on paper, against tests that exist.

| option | why not |
| --- | --- |
| Refuse the names that the history lists as removed. | Names can be added again, and an old disk may know only such members (`nodes_that_were_removed_and_added_again_are_believed`). |
| Accept those names only if the node's file has them. | Files on the nodes are usually out of date, and still list the removed node. |
| Either of those. | A member with an empty disk takes the forgery, and passes it on under its own name. |
| Derive a secret from the generation or an incarnation. | The removed node knows those. |
| Demand a secret as soon as it is drawn. | One disk may have it alone when the power fails, and would then never join. 0.1.0 had that fault. |
| A secret that is demanded once a majority has saved it. | Chosen. |

## The rules

1. When the last removed node has left the map, the leader adds a random secret to the record. A second entry says that a majority has saved it.
2. A node takes no record, and joins no generation, that lacks the newest saved secret of its own record.
3. It heeds a caller that it does not list only once that has shown this secret. It asks by a public label, and a node answers only those that it lists.

The record keeps 1,024 secrets, after the fields of formats 5 and 6, so 0.2.0 still reads it. A record of 0.2.0 whose voters have ever changed gets one at the next start.
No rule of founding has changed. A recovery draws a new id and starts without secrets, so the cases in which 0.1.0 lost its secret, and needed more rules, are gone.

## The cost

Two entries and two saves after a removal. An unlisted member is heeded one hello later. A disk that has missed over 1,024 removals must be emptied.

## What is left

- A node whose disk is empty, or predates the removal, cannot tell. It has just what it would have if the removal had not happened.
  While it holds a forged record, the sound nodes wait, and say why.
- The key can still give notice of a newer record, which keeps nodes without a leader from forming a cluster for ten minutes, and stops a cluster of one.
  A notice must be believed without a secret, as it is meant for images of removed nodes, which must be told none.
- [Bug 348](bugs/bootstrap/bug-348-new-authority-lets-a-rival-form.md): images of enough former nodes, which no member reaches, have the disks and hear the messages that they had before their removal.
  They had to form a cluster then, so no rule between nodes can stop them. Only the members' announcements on the peers' segment could, under `link` steering.
  `cluster create` now listens for those. A starting node does not, as any host there could then keep the cluster down after a loss of power.
- [Bug 347](bugs/bootstrap/bug-347-moved-nodes-found-a-rival.md) is part of 348 now. The list of former nodes was dropped only by releases whose disks have no id, and no node starts from those.
