# Bug 992: sessions moved to machines whose ports dropped packets from the service address

**Who found it.** A tester of the manual's caveats.

**How it showed.** Every check passed, and then all sessions expired.

**The cause.** A shadow checked only its carrier and its gateway, and IP source guard passes ARP.

**The fix.** As the last step before the first pause, the new nodes send each other small packets from the service addresses, and a frame without IP.
The hand-over is refused if only the frame arrives. `upgrade check` sends nothing. `--no-probes` is for a filter that drops the probes and passes BGP.

**The test.** The case `hand_over_to_a_dead_data_path`. The cases' record of who speaks now leaves these probes out.

**The cost.** About 0.1 s before the pause, and 1.5 s between isolated ports. A fabric that learns addresses from data packets may send to a new node until the old
cluster next sends or announces; no such fabric was tried. What is left: this finds no filter on the router, and nothing under `routed` steering, for a single
node or between isolated ports. A probe through the router comes back to the old cluster, and 0.2.0 cannot report it.

**Wrong guesses.** To hand the sessions back if no peer acknowledges: that takes a whole copy of the routes, which can outlast a hold time.
[A first version](../../../experiments/shadow-probes.patch) barred sound hand-overs (bugs 1202 and 1203), and probed at every retry, also in `upgrade check`.

**The fix of the rest.** `upgrade run` refuses new nodes whose MAC no old node has, unless it has `--force` or goes back to a cluster that has released the sessions. That needs no probe, and nothing from the old release.
New machines are safely added to the old cluster first, which has probes and failover. The earlier advice to run `doctor --config` was wrong: it asks the gateway only by ARP and neighbour discovery.
The tests are `FILTER=router`, and the case `way_back_needs_no_force`. A way back that has once been called off needs `--force`, as that cluster is then a shadow.

**Why no check can tell.** A filter on the router acts on packets from the service address, and every answer to those goes to the old cluster until the hand-over commits.
A shadow can thus learn of it only from the old cluster, which 0.2.0 cannot tell it, or by taking the ingress, which cuts the sessions off. Between later releases, a probe that the old cluster reports would do
for a router that sends probes back. After the commit the old cluster's copy is out of date at the first acknowledged byte, so it cannot simply resume.

## Probes through the router

[An attempt](../../../experiments/router-probes.patch) built that. Each new node in turn sends its gateway packets from and for the service address, and the old nodes report whether those come back.
The old nodes try the same first, so a router that sends none back bars nothing. Each row is one run, with three nodes on each side.

| situation | without | with |
| --- | --- | --- |
| the router drops the new nodes' packets, and both clusters have the patch | 12 of 12 sessions end | refused, and 12 of 12 go on |
| the same, from 0.2.0 | 12 of 12 end | 12 of 12 end |
| no filter | about 0.3 s before the pause | 2.7 s: half a second for each new node, and one more |
| a "land" filter on all ports (bug 1203) | handed over | handed over |
| a "land" filter on only the new nodes' ports | handed over | refused, although sessions would work |

It was not taken. It does nothing for a hand-over from 0.2.0, which is the only one that leads to this release, and the last row brings bug 1203 back for a new rack.
It also has new nodes send from the service address for seconds, which can draw the peers' packets to them in a fabric that learns from data packets. No such fabric was tried.
