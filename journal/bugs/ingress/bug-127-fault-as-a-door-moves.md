# Bug 127: a fault that began as a door or a session moved ended that session

**How it showed.** In 1 of 100 partial seeds with a hold time of 3 s. There are several doors, one has just left a node, and at about that moment a port begins to drop a peer's packets, while probes pass.
A second reader then began that fault within 2.5 s of a node's restart, with six doors on three or five nodes. A third of the runs lost the session with a hold time of 3 s, 12 of 200 with 9 s, and one even with 30 s.

**Causes.**

- A session that moved forgot by which node its peer came in. Its new owner never heard the peer, and spent both [accusations](bug-33-door-deaf-to-peers.md) at random.
- After a door's move the first accusation may be wrong, since a frame does not say which door it was sent to. A hold time of 3 s does not outlast the second, at either end.
- Two accused nodes are most of three, so the failure detector waited 2 s.

**Fix.** The journal records the MACs with which the peer's data comes. Accused nodes no longer wait for being many.
And if a peer with a hold time under 9 s falls silent at a move, our hold timer stands still. Its own is kept from running out too: at each stall we send all that is unacknowledged and 4 KiB more, beyond both windows.
If only its packets are lost, it has room for that, and reads new messages. Before, it got the same segment again and again.

**Tests.** The stories `a_fault_that_begins_as_doors_move_…` and `a_fault_that_begins_as_sessions_move_ends_none`, the detector's row `two are suspected at once`, and `a_peer_whose_acks_are_lost_…` in `tcp/tests/rules.rs`.
None of 500 such runs now loses a session with a hold time of 3 s.

**Cost.** The journal has a new record, `Macs`, once for each session and each change of its way in, so the protocol has changed. A peer with a hold time under 9 s that dies at a move, its own trial apart,
keeps its routes for two and a half hold times. It is sent its flight again each second meanwhile. Messages of over 4 KiB may take several stalls to be complete.

**Wrong guesses.** That only a short hold time was at risk. And that new bytes alone would do: when one burst was lost, all later ones lay behind a hole.

**Not taken.** Accusing both nodes at once. Of three nodes both would be needed back at once, and the peer would never learn which fails it.

**A second reader** sent bytes beyond the window to Linux, both while it read and while its window was shut, and with and without a takeover. It reset nothing, and got every byte (`bytes_beyond_the_window_harm_neither_…` in `wire/tests/kernel`).
No other stack was tried. Only committed bytes go ahead, so I1 and I2 hold; that was read. In the simulator, a peer with a hold time of 3 s that fell silent as its owner died was given up after 7.3 s.
Two to eight silent peers could bring all six doors to one node of three, five or seven. In 36 such runs no node was taken out, and no other peer lost its session, with a hold time of 3 s.
