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

## When the deaf nodes hear each other

Behind one trunk that loses IPv4 and passes ARP, two nodes outvoted the sound one all the same. No probe shows which side has the router. With two or four nodes nobody was blamed, and the door stayed on the wrong side.

**The fix.** The probes' choice is a guess, and the peers check it (`detector/sides.rs`). Each node reports its side of a cut, and whether any of its peers answers. While none does anywhere, and the router brings no probe,
the side that has waited longest gets all doors and sessions, for 2 s at least. It keeps them while any peer answers, until the cut is mended or no session is left. Only a silence that begins within 2 s of the cut is laid to it. TCP already calls for every peer when a way breaks, so long hold times delay nothing.

**The test.** `sides_of_a_cut` in the detector's table, `nodes_that_exchange_probes_name_the_same_side`, and the case `filtered_trunk_blames_sound_node`. That now also repairs the fault, and has variants with two to five nodes, ECMP doors, mixed hold times and restarts. `isolated_ports_keep_their_work` is the opposite case.

**The cost.** Two more fields in a heartbeat's answer, and one more fault, in version 9 of the protocol. The peers hear nothing for 2 to 5 s, so a hold time of 3 s does not outlast this fault.
If all peers die while a node's port is faulty and no probe passes the router, their sessions go to and fro every 2 s until they have timed out, for 30 s at most.

**Wrong guesses.** The first fix took any frame for an answer, and laid any silence to a cut however old. A tester showed four regressions at once: a short outage of the router gave all work to a mute node for good
(`outage_hands_work_to_a_mute_node`), or to one of three isolated ports (`isolated_ports_crowd_one_node`), whose later faults then had no remedy (`side_on_turn_gets_no_remedy`), and a dead IPv4 peer moved IPv6 sessions to the wrong side (`one_silent_peer_moves_the_other_version`).
The second took a cut for new when the probes had only forgotten it with their gateway (`reboot_hands_work_to_a_faulty_node`), and gave turns to a drained node (`drained_node_gets_the_turn`).

**What is left.** If an outage of all peers begins within 2 s of a port's fault, and the router brings no probe, that port gets a turn. If it loses only large packets, it keeps the work until it is repaired.
A cut that comes within 2 s of an election, or outlasts a restart of the router, is left to the probes' guess.
 As long as some peer answers, no side is tried. So sessions still end

- if ECMP doors stand on both sides of a cut between equal halves (`NODES=4 DOORS=1`: 1 of 8, in one run of two), and
- if most of five or more nodes can receive but not send, in one IP version only, and a session has all its copies among them (`NODES=5 BEYOND=0,1,2,3 MODE=out`: 3 of 8).

With no session at all, the probes' guess stands, and new peers may not get in.
