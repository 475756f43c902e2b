# Bug 81: a node with a narrow card kept its clients behind

**How it showed.** One node of five had a card of 30 Mbit/s, and its clients waited 3.7 s for each 5 MB of routes, where the others' waited 0.3 s.
At 5 Mbit/s, among three nodes, they waited longer than P3's 30 s. So would a larger table, while the other nodes stood idle.

**The cause.** Links and sessions send only what the card can carry, so its queue stays short and the heartbeats prompt. The detector saw loss and delay,
and this node had neither. Nothing told a narrow card from one that peers had filled, and no peer may have a node taken out (P6).

**The fix.** Each full-sized probe is now announced a moment before, and the receiver measures how far the two drift apart. That is the time which 10 KiB take
in the narrowest place, whatever waits in front of them. While one node alone has a queue, all links are probed. It counts as slow if the quickest of three probes takes 0.75 ms
to most nodes, and four times as long as between the others. It goes on probing while it is out, and so is not taken back for being idle.

In the lab, 20 clients had their routes after 8.7 s each time. Now the node is out after 3 s, and they have the next ones after 0.6 s.

**The tests.** The story `one_narrow_card_does_not_keep_its_clients_behind`, the detector's table `narrow_cards`, and the case `narrow_card`. The story and the case fail on the old code.
The simulator now counts one narrow card among wide ones as a fault, and the story requires that no other node goes.

**Cost.** A probe has a header more, and a link's measurement a field more, so the protocol has changed. Busy links are now probed too. A cluster that was built with one narrow node
loses it once its card is full, and is degraded until that is mended.

**A wrong guess.** At first the announcement and the probe were written together. That worked in the simulator, and measured nothing between real processes, where they arrived as one packet.

**What is left.** A wider card, one that is narrow only inwards, and one whose queue lets heartbeats go first are not found, and hold their clients to their speed, as P3 assumes.
A far node's probes count only while its card is full, so it is tried again after 5, 10 and then every 20 s. No real card has been tried.
