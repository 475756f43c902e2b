# Who decides that a node may go

A node that got SIGTERM used to drain for up to 20 s and then exit, whatever the state of the others. With one of
three nodes dead, `show cluster` said `settled`, and `node drain` said that a second could be stopped. And
`systemctl restart` on each node in turn ended every session: the unit returned before the node had joined, and the
next one left all the same.

## Where the decision is made

- *In the command line, or on the node that leaves.* Two that look at the same moment both see a whole cluster.
- *A lock in the log, for one departure at a time.* It needs a timeout for a holder that dies, says nothing of nodes
  that are dead already, and makes sixteen nodes as slow as three.
- *In the state that the log computes.* We chose this. Each request is judged after all those before it, by one
  rule: without this node, and without all that have been told that they may stop, a majority must be left.

The rule need not count copies. A node goes only when it holds nothing, and the plan drops a copy only when
all that replace it are whole. That is also what makes the next node wait for one that has just restarted.

A drained node still votes, but counts as gone: somebody has been told that it can be switched off. So in a
cluster of three, SIGTERM on one node waits while another is drained. We prefer a wait that says why.

## The map is 160 ms old

The log calls a node in service for 160 ms after it has died, and a node that is drained already needs only two
entries to be let go. So the leader first holds a *roll call*: it waits until every node in service has answered a
heartbeat sent after the request, or has been taken out. The entry carries who answered, leaving out nodes in service that
are stuck or cut off from the peers: when most are, the leader takes 10 s to act on it. This costs a heartbeat or
two. Using the failure detector's doubts instead would not do, as they begin only 35 ms after a death.

Whether a node that has asked to leave should drain is worked out anew at every entry. If another dies in the middle
of its drain, it takes its work back, and serves on.

## When waiting cannot help

| case | what SIGTERM does | why |
| --- | --- | --- |
| a cluster of one | names its sessions in the log, sends each a Cease, and exits | It can never grow, so stopping its node is stopping the cluster. |
| a cluster of two | waits | A third node can be added. |
| no majority, or no node in service | waits for the longest hold time of any session, counted from the loss | Until then the sessions can still go on, and may need this vote. Nodes put that time in their greetings: the configured one, which we first used, was 240 s where peers had agreed on 9. |
| in no cluster, or in one that has never served | exits | There is no session to lose. |

A second SIGTERM used to stop a node at once. Supervisors and scripts repeat it, so now only a second SIGINT does.

## Readiness, and the first start

A unit is ready only once its node has joined. So `systemctl start` on one machine after another waits at the first, since
forming takes three of three, and a first start needs `--no-block`, as etcd's does. For a while a node that had heard of no
cluster for 10 s counted as started. That cost no session, as the next node's SIGTERM waits for the log in any case. But a node
cannot tell a first start from a wrong certificate or a release that the others refuse, so a bad upgrade was reported
as a success, and went on until just a majority was left.

## Going on without a machine

Two of three nodes that have both restarted wait for the third, because it may have the only good copy of the
configuration ([generations](generations.md)). Only a person can know that it will never come back.

- *Write a smaller configuration on the survivors' disks.* One survivor would then have a disk that founds a cluster
  alone, for ever, which is the very thing that the rule against shrinking to one forbids.
- *Keep the generation, and force a smaller roster on it.* That could save sessions for a few seconds, but a survivor
  may lack committed entries, and would then send a peer other bytes than its predecessor did.
- *Found a new generation in which the named seats do not count.* We chose this. The operator's word is held in memory
  for a minute, and never saved. A process that later starts in such a seat joins like any new node. If two or more
  nodes are left, the command then removes the others through the log, in the ordinary way.

`cluster stop` and `cluster recover` are wanted most when there is no majority, so they go from node to node, and not
through the log.

## The rules in full, at ff4447b3

A drain, a removal and a SIGTERM are entries in the log, and each is judged as it is applied (`cluster/safety/state/departures.rs`):
without this node, and those already told that they may stop, a majority must be left, and be able to do the work. For that the log
is told each node's paths to the peers, and the bytes of each slot and shard. The layout that places the work is run with the node and without it (`forecast.rs`), and
no door, rack or slot may fare worse, nor a node outgrow its memory. The same forecast counts the failures that the cluster can take. The leader first asks who is still there, because
the map lags behind a death. A process exits only after a further entry, once it holds nothing.
