# Open: bug 81, a node with a narrow card keeps its clients behind

**How it shows.** One node of five has a card of 30 Mbit/s, and a source sends 5 MB of routes, four times over. The last time its clients still wait 2.8 s for them.
The story `one_narrow_card_does_not_keep_its_clients_behind` shows it, and is marked as ignored. No session ends, and the routes arrive well within P3's 30 s.

**The cause.** Links and sessions send only what the card can carry, so its queue stays short and the heartbeats prompt. The detector sees loss and delay,
and this node has neither. If it is taken out for something else, it has nothing to send and so looks healthy.

**Why it is open.** No change was made. Nothing that is measured today tells a narrow card from clients that read slowly, and no peer may be able to have a
node taken out (P6). So a fix needs a new measurement: of each link's width, also while it is idle.

**A second reader** added the control `a_wide_card_does_not_keep_its_clients_behind`, which passes, while the narrow card took 3.7 s. No row of the guarantees
gives a time for a narrow card, and P3's 30 s hold, so the story breaks no promise.
