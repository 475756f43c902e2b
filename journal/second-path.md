# A second path between nodes

**Problem.** All of a node's links used one address. If the switch behind those failed, no node had a majority, and every session ended, although all nodes could still reach each other over the peers' segment.

| option | |
| --- | --- |
| A bond, or a routed loopback | Needs nothing of us, and still works. But a bond needs two switches that act as one, and routing takes seconds to converge. Not measured. |
| Multipath TCP | Covers only the TCP lanes, while the majority rests on UDP heartbeats. It also needs endpoints configured in each kernel. Not built. |
| Redial by the other address when TCP gives up | The heartbeat connection gives up after 2 s, and nodes are taken for dead after 160 ms. So the majority would be lost first. Not built. |
| **Heartbeats on both paths, and connections follow them** | Built. Datagrams already had numbers, so the second copy is dropped at no cost, and the failure detector is unchanged. |

A path is judged by counting heartbeats that came only by the other, and not by a timer. So a paused or starved node never moves its connections.
New connections are made before the old ones close, since a closed heartbeat connection means a crash to the failure detector.

**Measured** with `second_path.py`: five nodes on four cores of a busy machine, 300 changes a second, two runs. These are the longest pauses that a client saw.

| | s |
| --- | --- |
| the first path fails | 0.73, 0.75 |
| connections return to it | 0.12, 0.07 |
| the second fails | 0.03, 0.03 |

The leader's links move half a second before the others, as followers send each other fewer heartbeats. Fewer than eight missed heartbeats would shorten the pause, and let random loss move connections. That was not tried.

A second tester tried loss in one direction, one port, a flapping switch and a death during the move. P1 to P4 held, with pauses of 0.6 to 1.5 s. But connections that had left the first path for TCP's own timeouts
never returned, as their caller had heard every heartbeat. The recommendation is now repeated, and a connection follows it only if a SYN is answered there.
