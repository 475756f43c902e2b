# Generations, and the configuration on disk

[A cluster is now created once](cluster-identity.md). That has replaced what this page says of first starts, of a cluster of one, and of the model of lists.

The log is in memory, so a restarted process has forgotten its votes. It returns under a new
incarnation, and when too many have done so the cluster has to begin again. Two beginnings must
never both speak to peers.

## Founding needs no agreement

The first sketch had fresh nodes pledge themselves to a founder, with timeouts to withdraw a pledge.
None of that is needed. A founder writes a first state in which certain incarnations vote, absent
seats count as voters that never answer, and an incarnation joins only the first generation that
addresses it. Of two rivals at most one gets a majority of the seats. The other's members see that
its quorum is impossible and start afresh, which is safe because it looks exactly like a restart.

Unless all seats are fresh, founders must have been so for two seconds. That outlasts any lease that
their predecessors helped to grant, and is also the wait for latecomers that lets a cluster start
balanced. While seats are added or removed, the voters and the configured seats differ, so a lease
needs half of the seats as well as a quorum. For the same reason a change may at most double the
cluster.

An unreachable voter is no evidence of a restart. But if eight of sixteen lose power and seven
return, fifteen nodes would wait for the last for ever. So a majority that has had no leader for
30 s, and has seen a restart, starts afresh all the same, [once no session can be left](bugs/health/bug-29-heal-starts-afresh.md).

## A cluster of one stays one

The simulator found a cluster that had grown from one node, and got a rival when that node came back
with its old disk (seed 3400). Our first answer was that a lone seat listens for two seconds. That makes
a rival unlikely, not impossible, and we wrongly taught the simulator to avoid the rest.

A node that hears nobody cannot tell an old disk from a loss of power, so the cure must come earlier.

- *Listen on the peers' segment too.* The others may be cut off there as well, and under `routed` there
  is no such segment.
- *Let a grown cluster speak only while it hears enough of each earlier roster.* That is safe, but the
  first node could then never die.
- *Never let a roster of one be a larger cluster's past.* We chose this. The log refuses to grow from one
  seat or to shrink to one, and says what to do instead. It costs a reset of the sessions, once.

Going from one node to several is then a new cluster on the same machine, and the old one's remains must
be harmless. If either the file or the disk has several nodes, the other is ignored. A cluster of one
stays in era zero, so any larger cluster's record is newer, and it ends when it hears of one. Only the old
file *and* the old disk, cut off, still make a router, as they would on any spare machine.

Larger rosters were already safe from one bad disk, by the rule in the next section. But a first start
needed only a majority, so two of three original nodes, with empty disks and their first file, could
found a rival to the sixteen that they had become. A first start now needs as many as any other.

## Which configuration

A change is confirmed once a majority has synced it, and one disk may be old or empty. So founders
must include two of any majority: nine of sixteen, four of five, and all of three. We chose that over
availability. A three-node cluster that has lost its majority's memory waits for its third node.
Each generation saves a record at its birth, even if the configuration still comes from the file.

Version numbers cannot order the disks. A version 5 that reached one disk and a later, confirmed
version 5 would tie. Records are ordered by an era, one more than any that the founders knew, and
then by the edits within it. An era counts only once [a majority has saved it](bugs/changes/bug-01-lost-configuration.md).

## The model checks

Both run the real code that applies entries, under a leader that may commit anything at any time.

| model | bounds | states |
| --- | --- | --- |
| takeover | three nodes, one slot, four changes of the map, two records | 1,523,585 |
| generations | three seats, three restarts, two generations | 260,497 |

Each of eight rules, broken on purpose, gives a counter-example of at most nine steps. The first
takeover model, in which reading a map and dying were steps of their own, had not finished after
150 s. Neither model covers leases, which are about time; the tests on virtual time check those.

A later model, of lists of nodes, has what those lack: files, changes of the list, refusals, recovery, damage, and what a save destroys.
It tries every story of three steps on six machines, and draws 5,000 of ten.

## Three suspicions

- *A learner did not count its own predecessor as gone.* True: if it had applied more than the voters that were left, all waited 30 s. It now does, if it hears every other voter's node
  (`a_learner_counts_its_own_predecessor_as_gone`).
- *systemd may restart a node that `cluster stop` ended before it was ready,* as that breaks the protocol of `Type=notify`. The unit now has `RestartPreventExitStatus=0`. That was read, and not tried with systemd.
- *Two rivals never merge.* True, and left so. The stale one may have the higher stamp, so rank cannot say which must end, and a wrong choice ends every session of the real one. Stop the wrong one; its nodes then wait.
