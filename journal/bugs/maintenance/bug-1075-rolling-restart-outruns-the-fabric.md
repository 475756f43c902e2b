# Bug 1075: a rolling restart outran the fabric

**Who found it.** A tester of the network.

**How it showed.** The racks' routers had RFC 4271's advertisement interval of 30 s. Each withdrawal passed at once and each new announcement waited, so restarting three nodes in turn left the spine without a route, and all 8 sessions ended (P7).

**The cause.** A node counted as a way in as soon as its uplink was established. Probes go to the nodes' own addresses, and say nothing of the anycast route.

**The fix.** A route that is announced while there are sessions is *new* until a session's segment follows it, or 31 s have passed. The node reports that, and the forecast refuses a departure that leaves only new routes.
So SIGTERM waits, `node drain` is refused with the reason, and `show cluster` counts that node's failure as harmful. The failure detector and ingress failover do not read it.

| option | why not |
| --- | --- |
| Probe the service address after withdrawing | By then the route is gone, and its return waits for the same timer. |
| Let only the leaving process linger | `node drain` and the count of failures would still say that the machine may go. |
| Always wait 30 s | With equal paths and no interval, a packet proves the route within a KEEPALIVE interval. |

**The test.** `the_last_rack_stays_until_the_route_of_another_has_crossed_the_fabric`, `a_route_is_new_until_a_packet_follows_it_…`, and the case `rolling_restart_outruns_the_fabric`.

**The cost.** Where no flow takes the restarted racks, as with few peers or a preferred rack, the last node waits up to 31 s. One more flag in two messages.

**What is left.** A longer interval, one on each of several tiers, or a router that filters the route for good is not seen. A peer on the rack's own router confirms a route that the spine may lack. Ingress failover still needs an interval of 0, which the manual now asks for.
