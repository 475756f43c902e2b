# Hearing the peers without a departing node

## The problem

The [forecast](maintenance.md) of a departure knows only of faults that probes meet. A filter that picks out the peers' packets is none of those.
So a drain could give the ingress to deaf ports and report success ([434](bugs/maintenance/bug-434-drain-to-racks-on-trial.md)), and a drained node that alone passed TCP, or
whose rack alone reached the spine, stayed idle while all sessions ended ([1541](bugs/maintenance/bug-1541-drained-node-alone-passes-tcp.md), [1542](bugs/maintenance/bug-1542-drained-rack-is-the-only-way.md)).
Each looks like dead peers or an outage of the router, so the rule is to do what is harmless in both.

## What was built

`safety/state/peer_check.rs` has the stages, and `leader/peer_checks.rs` advances them.

1. As a node begins to drain, the log notes how many peers are silent.
2. Once the node holds nothing, and its ingress has been gone for 250 ms (1 s under `routed`), every session probes its peer. If no more are silent than before, the node may stop.
3. If more fall silent, and ingress has failed over or 5 s have passed, the node works again for 10 s. Ingress failover then reaches it, and leaves its usual evidence against the others.
   With that evidence a new drain is undone, and SIGTERM waits. Without it the peers are dead, and a second attempt counts them as silent before.
   In that attempt silent peers get up to 10 s to answer, by their hold time ([bug 1930](bugs/maintenance/bug-1930-flapping-peer-fails-a-drain.md)). If it fails too, the drain is undone all the same, and SIGTERM tries again after a minute.
4. A drained node is recalled while no node is known to reach the peers of an IP version. That takes [several silent peers](bugs/maintenance/bug-1931-sole-peer-bars-departures.md), and recalls [two nodes at most](bugs/maintenance/bug-1933-recalled-nodes-hold-all-copies.md). After 10 s without such a doubt its drain resumes, with the same check. If that fails, the node works until the operator drains it again.

The times and the allowance for crowds of over 5,000 peers are those of ingress failover. The failure detector has no new rule.

## Options

| option | result |
| --- | --- |
| Wait 5 s, and fail on any ingress failover | Not built. It costs every node 5 s in a rolling restart, and one dead peer would fail a drain again and again (bug 289). |
| Probe, and compare with before | Taken. With 12 idle peers on a busy machine, `node drain` took about 0.45 s, and a node exited 0.4 s after SIGTERM. |
| Refuse only on the evidence of ingress failover | Built, and dropped. On real processes that evidence often showed no difference between the nodes, and the drain was tried again every 14 s, in 4 runs of 5. |
| Keep a recalled node while it is trusted more than all others ([the first attempt](../experiments/recall-drained-nodes.patch), with both of its rules) | Built, and dropped. If ingress went straight to the recalled node, only one other node had evidence against it, so the node was drained again at once. In the simulator that repeated for 11 to 20 s at a time, in which the peers were heard for milliseconds. |
| Keep it for a time, and resume through the check | Taken. `a_drained_node_works_while_only_its_port_passes_tcp` passed with 12 timings of 12 at a hold time of 9 s. |
| Keep it until the operator drains it again | Only after a failed check. Otherwise two seconds' outage of the router would end every drain. |

## What it brought to light

Behind a router that drops all probes, a drained node found no fault, as it had no ingress. So the others lost theirs, and it became a last resort 0.3 s after its drain.
The command had been quick enough to say "can be stopped" first. A node whose probes have failed is now no last resort on the word of probes alone.

## What is left

- Silent peers are counted, not named. If a dead peer's session ends during the drain, that hides one peer which a filter cuts off.
- A peer that dies during a drain delays it by about 12 s, and the work moves twice.
- A peer that falls silent in both attempts, and stays so for over 10 s in the second, fails a drain and delays SIGTERM by a minute. At a hold time of 9 s any second of silence does.
- While an IP version has several peers and all are silent, a drain waits until the sessions time out. If a node is drained, so does every SIGTERM. `--force` overrides that for a drain.
- `node remove` has no such check, as a removed node cannot be recalled.
- In the simulator, sessions end under `routed` if two racks of three drop TCP, or everything, in both directions. They do so without a drain too.
