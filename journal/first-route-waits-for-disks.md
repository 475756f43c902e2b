# A peer's first route waits for the disks

## The problem

After a loss of power, End-of-RIB waits for the sources that most disks name. The list was saved in the background, so a source of under half a second was forgotten, and clients dropped its routes (bug 1120).
The disks are the same whether or not such a source came. So either every restart waits for sources that no disk names, or the address is written ahead.

## The options

| option | verdict |
| --- | --- |
| Await every listed peer, as FRR and BIRD do | Each restart would wait 180 s for any dead one, and ranges name no peers. |
| Each node sends all others its whole list after each save | [The prototype](../experiments/first-route-waits-for-disks.patch). It cost a first route 100 to 114 ms. But its work grows with the list at each of ten saves a second, and it let through a route that came together with the first KEEPALIVE. |
| **The session asks all nodes, and each answers once its disk has the address** | Chosen. The cost is two small messages for each node and session, and no node keeps another's list. |

The route is not acknowledged until a majority has answered, or for a second, as a hold time may be 3 s. A known peer that reconnects is answered at once.
A peer that has had no route for 5 s asks again, as the disks forget it after 10 s. Without `graceful_restart` in any group nothing waits, so `data-centre` pays nothing.

## The cost

Three nodes and the peers share four cores of a busy machine. The two programs took turns, and differ in a few other fixes too.

| | without | with |
| --- | --- | --- |
| a lone source's first route, median of ten | 9, 9, 9 ms | 116, 139, 118 ms |
| its second route | 5, 5, 5 ms | 5, 5, 4 ms |
| 4,000 hosts connect at once, with a route each: until a watcher has all | 1.9, 1.6, 1.6 s | 1.9, 1.9, 2.5 s |
| p99 from a host's KEEPALIVE to the watcher | 1.05, 0.85, 0.80 s | 1.32, 1.23, 1.80 s |
| the nodes' processor time | 4.5, 4.3, 4.2 s | 5.3, 5.1, 6.0 s |

With 19,000 hosts at once, neither program had served all after a minute on those four cores, in three runs each.

## With bad disks

A tester timed the slowest of eight first routes on three nodes, with hold times of 3 s (`first_route_beside_bad_disks.py`). No session ended, and no client saw a gap.

| sound disks | one full | two full | two full, and a node dies | one node dead | a node dies at once |
| --- | --- | --- | --- | --- | --- |
| 0.06 s | 0.13 s | 1.01 s | 1.62 s | 0.05 s | 0.93 s |

A new owner begins the wait again. I8 protects only an acknowledged route. So a client sees a gap if another source withdraws during the wait, which without the wait took a few milliseconds.
