# Bug 434: the only rack that gets the peers' packets can be drained, if no probe sees the others' fault

**Who found it.** The author, from what was left of [bug 256](bug-256-drain-to-deaf-doors.md).

**How it showed.** Under `routed`, the ports of two racks of three dropped what the peers' range sent, and probes passed. Both were put on trial again and again, and all 24 sessions went on.
An unforced drain of the third was accepted, and 18 sessions ended (P7). Without the drain none did.

**The cause.** The forecast takes a rack on trial for sound, as any peer can bring a trial about. And between its trials nothing is known against it.

**What failed.** To count trials against a drain was bug 256's first fix, and let a silent peer bar the drain of the last rack. Nor would it have helped here:
one of the two racks was between trials as the command came.

**The fix.** Only a trial that helps counts (`steering/outcome.rs`). When a silent peer is heard again, its owner tells every node whose ingress has failed over, and under `routed` their whole racks.
All are told, since the peer may have tried two. Until a minute after its trial, such a node is not counted on to receive, and the forecast refuses a departure that leaves only such nodes.

**The test.** `the_last_rack_stays_if_peers_were_heard_only_without_the_others`, and the case `drain_to_racks_on_trial`.

**The cost.** A peer that is silent for some seconds and returns looks the same. With three nodes it can bar the drain of one for the trial and a minute, and so can a hostile peer again and again. `--force` overrides that. A dead peer bars nothing.

**What was left.** Under `link` doors stay where they work, so a node is never tried again, and after the minute it counts as sound. We first meant to keep the evidence until the node had held a door again,
but then one flapping client would have barred a drain for good. A restart forgets it too.

## An attempt at the rest, which failed

Under `link` a node [kept the evidence](../../../experiments/ingress-searches.patch) while it held no ingress address. Three simulated nodes had two failovers, 30 s apart, and were asked 100 s later.

| runs of 4 in which the last node may not leave | as it is | keeping the evidence |
| --- | --- | --- |
| two ports really drop the peers' packets | 0 | 3 |
| the router twice drops them for 1.5 s | 0 | 0 |
| for 2.5 s | 0 | 4 |
| for 4 s | 0 | 2 |

So two short outages of the router, however far apart, would make SIGTERM wait for ever on a sound cluster. The cluster sees the same in both stories: silence, a failover, and then answers.
Only giving those nodes the ingress again tells them apart, and that is what the drain does. To undo the drain then, as for [bug 439](bug-439-drained-node-is-the-only-way.md), would come after the operator has been told
that the node can be stopped, and would let any dead peer undrain a node.

## The fix of the rest

The operator is now told only after [the peers have been heard without the node](../../peer-check.md). The tests are `the_only_node_that_hears_some_peers_may_not_stop`, and the case `late_drain_gives_ingress_to_a_deaf_port`.
