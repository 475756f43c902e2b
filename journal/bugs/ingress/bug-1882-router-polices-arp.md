# Bug 1882: a router that policed ARP made healthy nodes faulty

**Who found it.** A second reader of RFC 4861.

**How it showed.** With a router that answered ten requests a second, two of three nodes became `Faulty`, and four sessions moved 26 and 14 times in 30 s.
With no answers, a frozen peer's session lasted 20 s instead of 9, and a new client waited 15 s. The router forwarded everything.

**The cause.** Eight unanswered requests in 0.4 s meant that the data path was down, and each node asked up to 20 times a second.

**The fix.** Once a gateway has missed a request, evidence that it forwards keeps it alive, and it is asked once a second. At first evidence counted as an answer, which caused [bug 1950](bug-1950-old-router-keeps-the-gateway.md). When the evidence stops, the quick requests resume, so a dead gateway is found in the same 0.5 s.

| evidence | how |
| --- | --- |
| an echo | At each tick a small probe goes through the gateway to an ingress address. If that is another node's, its holder answers across the segment. |
| an ACK | A peer behind the gateway acknowledges bytes from our own port. This serves a router that does not send probes back. |

**Not chosen.**

- The existing probes. A node reaches an ingress address only once in 0.2 s for each node, and hears only of losses.
- An answer over the nodes' own links. A node whose port hears nothing would then pass.
- Letting an ACK revive a silent gateway. Idle sessions' KEEPALIVEs would make it flap.
- Echoes from the start. They would replace seven requests a second by 20 packets, where no router has complained.

**A wrong guess.** Echoes at first began only while two requests were unanswered. A policer that dropped every other request never got that far, and was asked 21 times a second.

Sessions at first reported ACKs at every tick. That shifted the simulator's timing, and one run of `ingress_does_not_keep_returning_to_a_deaf_port_…` then accused both working nodes in the same instant and lost sessions.
That looks like the open part of [bug 196](bug-196-all-nodes-accused-at-once.md). They now report only after a missed request, which restores the timing and does not fix that fault.
A tester told that story with 27 timings, each with one thread and with several, both with reports at every tick and without. Both lost a session in the same 2 of 54 runs, at the same instant,
and no evidence of forwarding was ever counted. So this fix is not the cause. Those losses were not traced.

**The test.** `router_polices_arp.py`, and `bug_1882_a_gateway_that_forwards_is_alive_and_asked_once_a_second`.

**What is left.** A router that answers no ARP and returns no probes seems dead to a node whose sessions are idle. A node that has just started needs one answer, or a pinned MAC.
