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
