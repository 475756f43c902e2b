# Bug 1074: a peer in a node's subnet followed a redirect to that node

**Who found it.** A tester of the network.

**How it showed.** Under `routed`, a Linux rack router redirected a host to the node beside it. The node drained and exited, its machine still answered ARP, and that session timed out (P7; P1 after a crash).

**The cause.** The route's next hop is the node's own address, and a host keeps a redirect for minutes, whatever becomes of the route.

**The fix.** A host also takes redirects from its present first hop, which is then the node. So the node sends the peer back to the router (`steering/redirects.rs`):
within two ticks of each segment, once that peer has been seen to bypass the router, and at a withdrawal for every peer of the subnet whose segments came here. Where routers send no redirects, only the latter are sent, and hosts ignore them.

Each redirect goes in two forms. A stateful firewall needs the connection to be quoted, but Linux applies that form only to a route that the socket has used since the router's redirect. Both reasons are from memory of the kernel's code, and were not tried apart.
IPv6 should not be affected, as a redirect must name a link-local next hop, and the node announces none. That was not run.

| option | why not |
| --- | --- |
| Have SIGTERM wait | It would wait until the host forgets, and a crash is not helped. |
| A next hop that hosts cannot resolve | It takes another address for each node. |

**The test.** `a_peer_is_sent_back_once_it_has_bypassed_the_router_…`, and the case `peer_in_the_rack_follows_a_redirect`.

**The cost.** Up to 40 small packets a second to a busy peer that has followed a redirect.

## A crash or a pause

The router can redirect the peer's next segment before it has dropped the failed node's route, and that node cannot undo it. With `HOW=kill` that is a race, which one run of three lost. With `HOW=pause` the route stays until BFD fails, and both runs lost the session.

**The fix.** A host takes a redirect only from its present first hop, so a survivor sends it in the failed node's name. A node by which peers of its own subnet come in tells the others its address and that subnet, once a second.
When such a peer is silent while that node has any fault, the session's owner sends the redirect through the fabric, naming that node's router. A host that was not redirected ignores it.

**The tests.** The case with `HOW=kill` and with `HOW=pause`.

**The cost.** One more message between nodes. The peer is cut off until its owner finds it silent, which takes two of our retransmission timeouts.

**What is left.** A fabric that filters by source address, or a stateful firewall on the host, drops that redirect. So the manual still asks for redirects to be off.
