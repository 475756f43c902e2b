# Bug 256: An unforced `node drain`, or SIGTERM, of the only node that gets the router's packets ends every session

**Who found it.** A tester of the commands and the API.

**How it showed.** Three nodes with doors. The router loses the IP packets that it sends to n1 and n2 (an nftables rule on its port). The cluster copes: it names both ("packets for its doors do not reach it"), n0 has all doors, and all sessions go on. Then `node drain n0`.
`show cluster` said "degraded, and can take 1 more failure". The drain exits 0 with "n0 holds nothing, and can be stopped", and 12 of 12 sessions end by hold timer.

**The cause.** A departure was judged by roles, with rules of its own. But a node without doors counted as a full stand-in, and a fault that most nodes share changes no role.

**The fix.** The leader puts each node's paths to the peers into the log. `Forecast` runs the real layout with the node and without it. In neither IP version, nor by role, may the best node, any door, the racks that announce or the copies of any slot be worse.
Drain, SIGTERM, removal and `show cluster` all ask it. A node that is worse than another is shown as faulty, also where no remedy helps.
Racks that cannot reach each other all blame themselves. A node then counts as sending only if a peer has since acknowledged its own bytes, and while none does, none may go.
What the probes last showed of a node stays in the log until one passes again, also while it has no door, and across a restart. Nor do sessions move to a rack on the word of such a node.

**The test.** `the_only_node_that_gets_the_routers_packets_stays`, the search `no_departures_that_are_accepted_…`, and the case `drain_to_deaf_doors` with its variants.

**The cost.** An entry in the log when a path changes, and version 8 of the protocol. A node without the peers now counts as a vote for a drain, so some are accepted that were refused.
Where probes stop passing between racks, departures wait for a KEEPALIVE, and the only node that has sessions needs `--force`.
So does the last node whose door has not failed, if the others have held none since.

**What is left.** A fault that no probe sees is known only while its node is on trial. After that, a drain can move a door back there.
Racks on trial count as sound throughout, or any peer could bar the drain of the last one ([bug 434](bug-434-drain-to-racks-on-trial.md)).

**Wrong guesses.** Our first fix took a node that sees no probe for sound (the cases `deaf_in_one_version_is_drained_to` and `restart_lifts_the_doubt`).
It let no node go once a router dropped the probes (`lost_probes_bar_every_restart`), and it barred the drain of the last rack while others were on trial. A tester and the simulator found these.
