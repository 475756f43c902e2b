# Open: bug 135, a restart during a flood on narrow cards takes a second node out

**How it shows.** In the simulator, 30 peers keep the journal's links full on cards of 12 Mbit/s, and one of three nodes is restarted. Some 15 s later a healthy node was taken out for slow links.
At 30 Mbit/s one was taken out as silent, in one of about 60 runs with a near joiner.

**Cause, as far as known.** That node's card had a standing queue of 160 to 190 ms, where a link's credit aims at 25. Most of it was on the links to the restarted node. Those are new, so they seem to take the queue that they find for distance,
and add their own to it. At 50 Mbit/s the queue also reached 170 ms in bursts of one old link, which that does not explain.

**Test.** `a_restart_during_a_lasting_flood_on_narrow_cards_takes_no_other_node_out` is expected to fail. It was not run with real processes.

**No fix has been tried.** A node's older links know its card's queue, and a new link could take that off its first round trips.
