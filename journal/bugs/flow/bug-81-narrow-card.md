# Limit: bug 81, a node with a narrow card keeps its clients behind

**How it shows.** One node of five has a card of 30 Mbit/s, and its clients wait 3.7 s for each 5 MB of routes, where the others' wait 0.3 s.
At 5 Mbit/s, among three nodes, they wait longer than 30 s, which P3 promises only for machines that can carry the load. No session ends.
The story `one_narrow_card_does_not_keep_its_clients_behind` and the case `narrow_card`, also with `NODE=leader`, are expected to fail.

**The cause.** Links and sessions send only what the card can carry, so its queue stays short and the heartbeats prompt. The detector sees loss and delay,
and this node has neither. Nothing tells a narrow card from one that peers have filled, and no peer may have a node taken out (P6).

**Two fixes were built, and both undone.** Each took that node out after 3 s. Each also took healthy nodes out, which is worse than the bug.

The first timed the probes on the log's connection. A second reader broke it in three ways:

- Behind a queue of the node's own, TCP holds the probe back. So a full card of 1 Gbit/s passed for narrow (`full_wide_card`).
- A node that had been out for its delay never returned, if all cards were narrow (`a_node_that_was_late_returns_although_all_cards_are_narrow`).
- When all cards became wide at once, one node's old probes were held against the others' new ones (`cards_that_all_change_their_speed_together_cost_no_node_its_service`).

The second sent packet trains of twelve datagrams, and compared how far each node's were drawn out. That passed those three, and failed in two more:

- Jitter draws a train out too (`a_node_whose_links_have_jitter_does_not_pass_for_narrow`). Capping the longest gaps mended that.
- A shaper with a bucket lets an idle node's train pass at once, and spaces that of a busy one. So with equal cards, the one that a peer filled passed for narrow.
  The scenario `full-links` failed so, with every card at 99 Mbit/s. A longer train would only move this to larger buckets.

Those tests stay, for whoever tries again. A sound fix must compare like with like: every card while it is full, or every card while it is idle.

**A second reader** of the undoing compared the cluster's code with that before the first fix, and searched code and documents for what is left. That was one comment in a test.
The change to elections that came in one commit with the trains is still there. Nothing was run for this but the cluster's tests, which pass.

## A third attempt: filling each card in turn

Every 2 s each node sent padding on one of the log's links, within its credit, for 400 ms or 2 MiB, and timed the echoes. That outlasts a shaper's bucket, and needs no new message.
Only the measuring was built. In the simulator, with five nodes and twelve timings each, in Mbit/s:

| the cards | that node's readings | the others' median |
| --- | --- | --- |
| one of 30 among 10,000 | 28 to 29 | 1,300 to 4,100 |
| all 99, and 30 peers flood through that node's door | 3.4 to 95, mostly under 25 | 53 to 86 |
| all 30, the same | 1.0 to 25, mostly under 6 | 4 to 24 |
| all 99, and other traffic takes 90% of that one | 18 to 22 | 96 |

The table leaves out the readings that began before the cards were narrowed. A trial measures a link's share of the card, and peers decide that. They made an equal card read up to twenty times narrower than the others,
and a card of 30 Mbit/s among cards of 1 Gbit/s is only 33 times narrower. More nodes make the share smaller still. So no threshold keeps P6, and it was not kept.

What is left to try is to read the interface's own count of bytes during such a trial, and to report it to the leader. That changes a message, and fills every node's card now and then.

**What is still open, in short.** A node with a narrow card stays in service, and its clients are seconds behind: 9 s for 20 tables of 4 MB at 30 Mbit/s.

## A limit

Three attempts showed that no measurement tells a slow link from one that peers have filled. With [a declared rate](../../declared-rate.md) the speed is a fact, and `doctor` prints each node's.
The cluster does not act on it: such a node is sized too small for its share, which P3 leaves out, and the operator drains it. Placing sessions by rate was not built.
