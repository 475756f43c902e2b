# Open: bug 135, a restart during a flood on narrow cards takes a second node out

**How it shows.** In the simulator, 30 peers keep the journal's links full on cards of 12 Mbit/s, and one of three nodes is restarted. Some 15 s later a healthy node was taken out for slow links.
At 30 Mbit/s one was taken out as silent, in one of about 60 runs with a near joiner.

**Cause.** That node's card had a standing queue of 160 to 190 ms, where a link's credit aims at 25. Links that share a card take each other's queue for distance, and add their own to it.
`MOST_DETOUR` in `links/credit.rs` allows 200 ms of that. At 50 Mbit/s the queue also reached 170 ms in bursts of one link, which this does not explain.

**Test.** `a_restart_during_a_lasting_flood_on_narrow_cards_takes_no_other_node_out` is expected to fail. It was not run with real processes.

**What was tried,** on that story:

| | the longest queue of any card, median | the story |
| --- | --- | --- |
| as it is | 78 to 118 ms | fails |
| each link is told its true distance, as the restarted node's are new | 89 to 116 ms | fails |
| a detour of at most 100 ms | not seen | fails |
| both | 84 to 105 ms | fails |
| the true distance, and a detour of at most 50 ms | 67 to 75 ms | passes, all 12 runs |

The last was not kept. No link knows its true distance, and one whose way has really grown by over 50 ms would take that for a queue and stay slow. A fix has to tell the two apart, perhaps by letting a node's links run dry together now and then.

## Telling them apart by jitter

A queue comes and goes, where distance is steady. So `span` took some multiple of the jitter off a link's detour, and never went below its shortest round trip.

| taken off | the story |
| --- | --- |
| the longest round trip's excess over the least, once | fails |
| twice, or eight times | passes, all 12 runs |
| the mean's excess, twice | fails |
| four times | passes, all 12 runs |
| either twice, but the first 50 ms of a detour are always believed | fails |

With the mean's excess four times, a modelled link of 100 Mbit/s whose way had grown by 40 to 180 ms, with up to 40 ms of jitter, still carried 94 Mbit/s or more, as before.
That is the best lead so far. It is not in the code, as it was not run with real processes: a node that waits for a processor has jitter too, and its links might lose credit just when it is overloaded.

**It needs no restart, nor so narrow a card.** Among five nodes with cards of 99 Mbit/s that serve the peers too, the same 30 peers had a healthy node taken out for slow links after 6 s, at the first timing.
That was in the simulator, while measuring for [bug 81](bug-81-narrow-card.md). The cause is probably the same, but was not traced.
