# Bug 286: When two of three ports stop receiving IP, the sound node is called faulty, and every session ends

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md P8: "Trouble that most nodes share takes no node out. If most have lost the peers altogether, their sessions move after 2 s to one that has not", and "`stratus show cluster` says what is wrong".
docs/runbook.md (A node cannot reach the peers): "Another node reaches the peers and this one does not ... `stratus show cluster` names it".

**Trigger.** Three nodes. The peer-facing ports of n1 and n2 receive no IP, while ARP passes (`lose 100 1 2 port=peers way=in family=any`), as behind a wrong ACL on a switch that they share. At once, or 4 s apart.

**How it showed.** "Faulty: n0, because its packets do not reach the peers; its doors and sessions have moved", and "can take 1 more failure". n0 is the only sound node. Both doors and all slots go to the two deaf ones, and all 12 sessions end by hold timer.
It was still so after 22 s. 5 of 5 runs. Controls: with one deaf port, n1 is named and no session ends; with both links cut altogether (`cut-peer-link`), all moves to n0 and none ends.

**The cause.** Probes "from one node to most" are lost, so n0 is judged not to send. That n1 and n2 receive from nobody, and n0 from both, is not weighed (the verdicts on the ways, crates/node/src/steering/probes).

**The fix.** A report now says whether its sender gets any node's probes across the segment. Receivers that get none prove nothing against a node that gets theirs (`Prober::path`).

**The test.** Two rows of the table in `probes/tests.rs`, and the case `healthy_node_blamed`.

**The cost.** Two more flags in `Report` and `Notice`, in version 8 of the protocol.

**What is left.** If the deaf nodes hear each other, as behind one trunk that loses IPv4 and passes ARP, or cannot send either, the sound node is still blamed. No probe shows which side has the router. The case is `filtered_trunk_blames_sound_node`.

## Trying the sides in turn, and why that was undone

Each node reported its side of a cut, and whether its peers answer. While all peers of an IP version were silent, the side that had waited longest got all doors and sessions for 2 s, and kept them once any peer answered.
That mended the case, on two to five nodes, with ECMP doors, mixed hold times and restarts, after 2 to 5 s of silence. It did not help where some peers still answer (`NODES=5 BEYOND=0,1,2,3 MODE=out`).

But a node with a bad port is a side too, and an outage of the router silences the peers just as a wrong guess does. A tester showed these, which pass without it, but for one:

| case | what the turns did |
| --- | --- |
| `outage_hands_work_to_a_mute_node` | An outage of 3 s gave all work to a node that was known to be mute. It kept it, as it still got the peers' frames, and every session ended. |
| `isolated_ports_crowd_one_node`, `isolated_ports_keep_their_work` | With isolated ports, all work stayed on one node, or went round for ever. |
| `side_on_turn_gets_no_remedy` | That node's later faults had no remedy. |
| `one_silent_peer_moves_the_other_version` | A dead IPv4 peer moved the IPv6 sessions to the wrong side. This case needs the cut to be mended first, so it fails like the open one. |
| `reboot_hands_work_to_a_faulty_node` | After the router's restart an old cut counted as new, and the mute node kept the work. |
| `drained_node_gets_the_turn` | Sound nodes were blamed for the sake of a drained one. |

The second version took only acknowledgements for answers, and laid a silence only to a cut of the last 2 s. The third also asked that the leader had seen the segment whole before, and passed all these cases once.
Nobody had attacked it, and two attacks had each found faults more ordinary than this bug, so it was taken out. It is in the history, as `detector/sides.rs`.

What stays is each node's word on whether its peers answer, which bugs [397](../ingress/bug-397-damped-node-is-the-only-way.md) and [401](../ingress/bug-401-trunk-without-ipv6-gets-no-remedy.md) use. It is one more field in version 9 of the protocol.

## Saying that it is not known

Sessions still end, but the answer is no longer false. While probes blame some nodes and no peer of that IP version answers, the log holds `Doubt::NoAnswers`. `show cluster` then calls
those nodes `Suspected`, says why, and counts no failure as harmless, and no node may go unforced. The doubt outlasts the sessions, as their timing out settles nothing. It ends when a peer answers or the probes pass.

It costs a needless `--force` if a node is really faulty while the only peer of an IP version is down. A lost carrier is certain, and raises no doubt. Where some peers still answer, and for the second or two until all have been called for, the wrong node is still called faulty.

The tests are `a_node_that_probes_blame_is_only_suspected_…` and `filtered_trunk_blames_sound_node shown`.

## Why there is no other way

Under `link` a node has no IPv4 address of its own, so whatever the router sends back goes to the holder of an ingress address. ARP and IPv6 cross this trunk, and say nothing of IPv4.
A sound node beyond a filtered trunk and a node whose own port is filtered therefore see the same, until one of them is given the ingress. That is trying the sides in turn, which was built three times.
