# Three sites, and how far apart

These measurements are of the design that was [shelved](shelved-work.md) at e0e26f4, with its test. [Distance and credit](distance-and-credit.md) has later ones.

## The problem

Every timer had been chosen for one room. We put nine nodes into three zones on virtual time, and killed the leader's zone (`cluster/tests/faults/sites.rs`).

## What it showed

- Three silent nodes were taken for starved ones, and given 800 ms more. Now nodes that are exactly one zone get the 80 ms that two get.
- The dead leader's successors could be its neighbours in the same building, each with a turn to wait out. That zone now comes last in the order of succession.
- A turn in an election was 48 ms, and a new leader counted silence from its first heartbeat, whatever the distance. Both now add the round trips that were measured.
- At 100 ms, healthy nodes were called slow in a cluster's second second. Near links are measured first, and beside those alone every node looks far away. A comparison now needs three quarters of the links.

| round trip between zones, ms | 2 | 20 | 50 | 100 | 150 | 200 |
| --- | --- | --- | --- | --- | --- | --- |
| until no node waits for the lost zone, worst of six | 117 | 238 | 338 | 670 | 960 | the leases lapse |

That is two dead intervals of 48 ms and five or six round trips: a pre-vote, a vote, and two entries, as the dead leader is suspended before its neighbours are missed.

In the lab, with nine nodes 20 ms apart and half of Kestrel's clients and rate, the loss of the leader's zone cost no session, and `fault_p99_ms` was 435. At full size it cost none either, but
the figure was 1,354: changes took 570 ms before the fault already, and far links that were out of credit ruled suspension out. They no longer do, and that has not been timed.

## Why 150 ms is the limit

A lease lasts 1.2 s, which P5 fixes. An election and the first renewal must fit into it. No session need end when they do not, but every node is silent meanwhile.

## What is missing

A whole zone that is more than a third of `dead_after_ms` further away than the others is taken out, one node at a time. Nothing tells a distant site from one whose link has gone bad,
and in the second case everybody would wait for it. So the operator says which, by that setting.
