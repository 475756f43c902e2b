# Bug 81: a node with a narrow card kept its clients behind

**How it showed.** One node of five had a card of 30 Mbit/s, and its clients waited 3.7 s for each 5 MB of routes, where the others' waited 0.3 s.
At 5 Mbit/s, among three nodes, they waited longer than P3's 30 s. So would a larger table, while the other nodes stood idle.

**The cause.** Links and sessions send only what the card can carry, so its queue stays short and the heartbeats prompt. The detector saw loss and delay,
and this node had neither. Nothing told a narrow card from one that peers had filled, and no peer may have a node taken out (P6).

**The fix.** While one node alone has a queue, every node sends every other a *packet train* each second: twelve datagrams of 1,200 bytes, back to back. The time from the first to the last
shows how narrow the way is, whatever waits in front of them. The node is out if the quickest of three trains takes 0.75 ms to most nodes, and four times as long as the middle one
between the others. The trains go on while it is out, so it is not taken back for being idle.

In the lab, 20 clients had their routes after 8.7 s each time. Now the node is out after 3 s, and they have the next ones after 0.6 s.

**The tests.** The story `one_narrow_card_does_not_keep_its_clients_behind`, the detector's table `narrow_cards`, and the case `narrow_card`. The story and the case fail on the old code.
The simulator now counts one narrow card among wide ones as a fault, and the story requires that no other node goes.

**Cost.** The protocol has changed: a datagram, a heartbeat and a link's measurement each have a field more, and there is a fault `Narrow`. Trains take 14 KB a second on each link while they are wanted.
A cluster that was built with one narrow node loses it once its card is full, and is degraded until that is mended.

**A wrong guess.** To time the probes on the log's connection, each after an announcement. A second reader found that this took healthy nodes out, in three ways:

- Behind a queue of the node's own, TCP holds the probe back. So a full card of 1 Gbit/s passed for narrow (`full_wide_card`). The lab's `throttle` had hidden that, as its queue is not the node's.
- A node that had been out for its delay never returned, if all cards were narrow. It was not compared with the others (`a_node_that_was_late_returns_although_all_cards_are_narrow`).
- When all cards became wide at once, one node's old probes were held against the others' new ones (the story `cards_that_all_change_their_speed_together_cost_no_node_its_service`).

All three fail with the probes, and pass with trains.

**Another second reader** found that trains took a healthy node out whose datagrams were each delayed by up to 4 to 20 ms, by chance. That looks like a full card, and draws a train out too.
A narrow card spaces all datagrams, but jitter parts only a few. So a train's three longest gaps now count only as much as the fourth
(`a_node_whose_links_have_jitter_does_not_pass_for_narrow`). On virtual time, 52 of 72 runs of 30 s lost the node before, and none of 72 runs of 90 s now.
The cost is that a train which is read in four batches or fewer counts as quick. In the lab, a card of 90 Mbit/s was out after 3 s in two runs, and after 5 s in a third.
To drop those gaps altogether was a wrong guess: one such run then took 8 s. Cards with a queue for each flow were not tried.

**What is left.** A wider card, one that is narrow only inwards, and one whose queue lets heartbeats go first are not found, and hold their clients to their speed, as P3 assumes.
Nor is one behind a shaper that lets a whole train pass at once. No real card has been tried.
