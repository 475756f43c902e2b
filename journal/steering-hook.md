# Steering in a cloud

## The problem

`link` steering needs gratuitous ARP, and `routed` a gateway that speaks BGP. A cloud has neither: its fabric carries only IP, drops packets with a foreign source, and moves a route by an API call that takes seconds.
A trial bound the address to one machine, whose death ended the sessions. A script that moved it 3.4 s later saved them in three runs of three, but that network did not check sources.

## The options

| option | verdict |
| --- | --- |
| `link` steering, with a hook in place of ARP | No. It forwards frames with the peer's source address, which a cloud drops, and it moves addresses at every suspension of 48 ms. |
| A health check for a pass-through load balancer | Not built. From the vendors' manuals as we recall them, some balancers keep a flow on a dead backend or reset it, and some send their checks to the service address, which no kernel has. A hook can also edit a balancer's backends. |
| **`routed` forwarding, and a hook in place of uplinks** | Chosen. Packets cross between nodes inside the cluster's own connections. Its timers already allow 3 s for a fabric without BFD. |

## The rules

- **The target is a function of the map:** the longest-serving node that attracts traffic. The log needs no new entry, and a restart takes nothing back. An undrained node does take the route back, which loses no packet.
- **No cloud's API takes a fencing token.** So the fence has three parts: the hook runs only under the lease, it is killed with its process group, and the target repeats it to overrule a late request.
  The epoch is the time of day, as the log's indexes begin again after a loss of the cluster or a hand-over, and a controller would then refuse every request.
- **Only a peer's packet shows that the route has moved.** A hook may succeed and edit the wrong table. A departing node's peer check begins only after that packet.
- **The configuration cannot name the program,** or the API's token would run commands on every node.
- **The hook is started without `fork`.** A `pre_exec` for PR_SET_PDEATHSIG would copy the page tables of gigabytes while all threads stand still. So the hook of a node that crashes outside systemd runs to its end.

## Figures

`hook_steers_in_a_cloud.py`, one run of each row, with six sessions and a cloud that obeys after 3 s. The longest pause of UPDATEs was 3.1 s for a death, 3.3 s for a hand-over, and 0.2 to 0.4 s for a drain or SIGTERM.

## What failed

BFD was at first trusted again as soon as a peer's packet had reached the new target. A dead node's late request then took the route away for a second, and BIRD was declared down. Now no node vouches for a silence in the 10 s after a move.

A tester found that the target did not count the packets of [its own sessions](bugs/ingress/bug-2400-hook-misses-own-sessions.md), and that [a removal](bugs/ingress/bug-2401-removal-outruns-the-hook.md) did not wait for the route.

## Left open

A hand-over does not try the new nodes' hooks. If the target dies and the next one's hook succeeds without effect, only ingress failover moves on, which took 9 s and ended one session of five with that hold time.

A hand-over does not try the new nodes' hooks. If the next node's hook succeeds without effect after a death, the route moves on only after 9 s, which ended one of five sessions.
A node whose hook fails is shown as one that its doors' packets do not reach, and only its log names the hook.
An ingress failover can blame the new target for a silence during a move, as only BFD waits for that.
The simulator has no hook. A network that lets only the route's target send from the service address cannot work, as owners send directly.
