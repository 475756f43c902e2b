# Bug 469: one dead client makes a sound cluster `degraded`

**How it showed.** A client lost power. Two sound nodes of three "lost their doors" in turn and were called faulty, and the cluster was "degraded, and can take no more failures", which is an alert.

**The cause.** A silent peer has its door tried on other nodes (I14), and a node on trial was reported like one with a proven fault.

**The fix.** A trial is a fault only once it has helped, by [bug 434](../maintenance/bug-434-drain-to-racks-on-trial.md)'s evidence. Until then the node is `Suspected`. The cluster is not degraded, tolerates as many failures as before,
and has no such event, and `stratus_fault` is not set.

**Why the doors still move.** We looked for a way to leave them alone while other peers are heard, and each one breaks a promise.

| option | why not |
| --- | --- |
| No trial for a lone peer | A port that drops one peer's flow looks exactly like that peer's death, and P8 covers it (the case `door_flow`). |
| Try only just before the hold time ends | The doors still move for every death, and with a hold time of 90 s a real fault would keep a peer's routes back for longer than P3's 30 s. |
| Probe the port with the peer's addresses | It misses a fault between the router and the switch, and source guards drop it. |

These were argued and not built. A move of a door ends no session.

**The test.** `a_silent_peer_is_no_fault_of_a_node_until_…`, and the case `dead_client_degrades_the_cluster`, whose control has a real fault reported.
