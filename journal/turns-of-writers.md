# In which order are changes made?

The log takes only a change of the version in force, and a node has room for one large change. In 0.3.0 edits queued at the leader, while files, rollbacks and expiries raced them (bugs 3106 and 3117),
and each node had one queue for all callers (bug 3123).

Now every change waits three times: for its own token's earlier requests, for its lane on the node, and for the leader's turn.

| lane | changes | at the leader |
| --- | --- | --- |
| repair | rollbacks, forced changes of nodes | next; after 5 s it goes without a turn |
| revocation | `token remove` | next |
| urgent | `peer disable`, expiries | alternates with the usual lane |
| usual | all others, and dry runs | alternates with the urgent lane |

- Strict priority for `peer disable` was the first idea. A `peers` token could then starve every file, and delay its own revocation.
- A repair cannot share a lane with the others, as those wait for disks, and it must not.
- A file is read and tried before it asks for the turn, so a preview holds up no other node.
- A confirmation and the timer's rollback take no turn. Nothing else is accepted during a trial.
