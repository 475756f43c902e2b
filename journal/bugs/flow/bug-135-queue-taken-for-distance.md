# Limit: bug 135, a lasting flood on narrow cards takes a healthy node out

**How it shows.** In the simulator, 30 peers keep the journal's links full on cards of 12 Mbit/s, and one of three nodes is restarted. Some 15 s later a healthy node was taken out for slow links.
At 30 Mbit/s one was taken out as silent, in one of about 60 runs with a near joiner.

**Cause.** That node's card had a standing queue of 160 to 190 ms, where a link's credit aims at 25. Links that share a card take each other's queue for distance, and add their own to it.
`MOST_DETOUR` in `links/credit.rs` allowed 200 ms of that. At 50 Mbit/s the queue also reached 170 ms in bursts of one link, which this does not explain.

**Test.** `a_restart_during_a_lasting_flood_on_narrow_cards_takes_no_other_node_out` was expected to fail, and passes since what a returning node fetches yields ([bug 207](bug-207-restart-on-fallen-cards.md)).
That is partly luck: on other seeds a healthy node still goes out in 5 runs of 37, where it was 18 of 38. The cause remains, and the last section has the test that still shows it. Neither was run with real processes.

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

**A second reader broke it,** so it is not in the code. A way can be both longer and unsteady. The link then takes its whole distance for a queue, and stays at its least credit.
These are a modelled link's Mbit/s of 100, the mean of five runs of 16 s. Its jitter was drawn anew each millisecond, and nothing overtook.

| the round trip | as it is | with the mean's excess four times |
| --- | --- | --- |
| grows from 0 to between 40 and 50 ms | 100 | 64 |
| grows from 0 to between 40 and 80 ms | 42 | 2.1 |
| grows from 0 to between 100 and 140 ms | 31 | 2.2 |
| grows from 20 to between 150 and 230 ms | 10 | 1.1 |
| begins at 40, and stays between 40 and 80 ms | 84 | 84 |

`a_link_that_has_grown_longer_and_jitters_keeps_a_useful_rate` holds the third row against the next attempt. We had feared for nodes that wait for a processor, and for lossy links, but
turns of up to 200 ms and stalls of 200 ms cost next to nothing more in the model. Nothing was run with real processes.

## It needs no restart, nor so narrow a card

Among five nodes with cards of 99 Mbit/s that serve the peers too, the same 30 peers have a healthy node taken out for slow links after 6 s.
`a_lasting_flood_on_equal_cards_that_serve_the_peers_too_takes_no_node_out` shows that, and is expected to fail.
Since the pings of [bug 741](../health/bug-741-suspension-in-a-chain-of-cuts.md), its runs at 40 to 99 Mbit/s pass, perhaps by luck. It keeps those, and shows the bug at 20 and 30.

The cause is the same, and the queue is the node's own doing. That node is the door. Once its card is full, some 70% of what it sends are peers' packets that it carries to their owners, within each link's credit.
The shortest queue in each half second climbed from 14 to 79 ms in 5 s, while no other card's passed 21 ms. It had become steady too, so the failure detector took it for a slow link.

| | the highest that the shortest queue of a half second got | the story |
| --- | --- | --- |
| as it is | 79 ms | fails |
| cards of 30 Mbit/s | 88 ms | fails |
| cards of 300 Mbit/s | 32 ms | passes, all 12 runs |
| cards that do not serve the peers | 0 | passes, all 12 runs |
| no detour is believed | 33 ms | passes, all 12 runs |
| a detour of at most 50 ms | 63 ms | passes, all 12 runs |
| the mean's excess four times | 33 ms | passes, all 12 runs |

Each of the last three slows a link whose way has really grown. Using one for carried packets alone was not tried.

**What is still open, in short.** When a lasting flood fills a node's card, the card can queue for so long that the node is taken out. The simulator shows that on cards of 99 Mbit/s or less that serve the peers too, and in 5 runs of 37 when another node restarts on cards of 12 to 20 Mbit/s.

**Both stories passed or failed by luck.** The changes for bugs 210 to 254 shifted all timings, and one of the twelve runs of the restart's story then failed, while all twelve of the other passed.
Over 96 runs, the restart took a node out in 8 at `c5913ee`, in 7 after those changes, and in 40 with the yielding of bug 207 taken out. So that story now has 96 runs, which include its twelve.
That none takes a node out is an expected failure again. `it_seldom_does_and_nothing_else_goes_wrong` demands that at most 12 do, and that no other promise breaks, also in those. Two second readers agreed that the old test was wrong; one would allow only 8, which half of all changes of timing would exceed. The other story tries four rates instead of one.

## A detour of at most 100 ms

After the fixes of bugs 255 to 376 the restart took a node out in 13 of the 96 runs, and the test failed. Whether one of them made it likelier, or only shifted the timings, was not found out. The test stays as it was, and links now believe less of a detour:

| `MOST_DETOUR` | runs of 96 in which a node is taken out | the tests of a link that has grown longer |
| --- | --- | --- |
| 200 ms, as before | 13 | pass |
| 150 ms | 11 | pass |
| **100 ms** | 3 | pass |
| 50 ms | 1 | two fail |

Those figures are for all links. But the log's then took longer to show a fault amid shared loss (`nor_does_it_among_three_nodes` failed at every value from 80 to 130 ms). So the links of the log and the API keep their 200 ms, and only those that peers can flood have 100.

**The cost.** Such a link whose round trip grows by well over 100 ms, beyond the shortest that it has had, is slow. That began at 200 ms. It proved a real loss, which is [bug 396](../health/bug-396-longer-way-stays-slow.md): a detour that lasts for 2 s is now believed up to 200 ms again.

**The story's end is a matter of luck too.** At one commit after the fix of bug 396, seven runs of 96 took a node out. In one of them that came 0.2 s after the cards had widened, on round trips that were measured before.
That is this bug, but the test counts it as another promise broken, and failed. Any change of timing can bring such a run, or take it away. The test was left as it is.

## On other seeds, and two more attempts

On 89 fresh seeds a node was taken out in 18 of 178 runs, and the test allows one in eight. In ten it was for slow links, and otherwise for silence. All came 16 to 21 s into the run, and the cards widen at about 22 s.
In the two runs that we traced, that was when the restarted node came back into service. So a return that is a little later puts the remedy just behind the story's end.

The queue is there long before. The two nodes that are left flood each other, and each one's acknowledgements wait behind the other's data. Whichever has little in flight takes that for distance, and keeps the figure for as long as it stays full.
Their round trip stood at 150 ms. Two nodes cannot be compared, so nothing happens until the third is back, and its links then add to the queue.

| a round trip tells the distance only if | runs in which a node is taken out |
| --- | --- |
| the node's other links of that kind had little in flight too | two of the first eight, both as before |
| little came the other way meanwhile | 5 of 42, and in the run that we traced one direction stayed at its least credit |

Neither was kept, and the test is as it was.

## A detour that is believed gradually

At 9461f3a0 the restart took a node out in 13 of the 96 runs, and the test failed. It was 4 at 02d76ab3 and 15 at 29edfda8. The commits between those change what counts as a flood, and how that matters here was not found out.
The test stays as it was.

| links believe a detour of | the test's 96 runs | 96 others | the tests of a link that has grown longer |
| --- | --- | --- | --- |
| 100 ms, and 200 after 2 s, at 38efc78d | 3 | 7 | pass |
| the same, at 9461f3a0 | 13 | 11 | pass |
| 95 ms | 10 | 10 | pass |
| 85, 75, 65 ms | 7, 5, 7 | | fail at 85 and 75 |
| **70 ms, rising evenly to 200 in 2 s** | 3 | 10 | pass |

The last row was chosen by the test's own runs, and the others show no gain. So its passing is at least partly luck.

## A young detour earns no doubling

After the fixes of bugs 900 to 1212 the restart took a node out in 15 of the 96 runs, and the test failed. We suspected the faster rejoin of bug 1081 and its large pieces, but no trace showed one. The test stays as it was.

Two of three traces had one pattern. A link believed a detour of about 95 ms, which was the other node's queue. So it saw no queue, and doubled its credit to 390 KB. It then sent that at once, and its heartbeats waited for 200 ms.

| while a link believes a detour, its credit grows | the test's 96 runs | 96 from seed 1000 | 96 from seed 2000 | the tests of a link that has grown longer |
| --- | --- | --- | --- | --- |
| as at any other time | 15 | 7 | 16 | pass |
| to 1.66 times what was in flight | 8 | 15 | 15 | pass |
| to what it delivers | 5 | 4 | | two fail |
| the same, if the round trip is unsteady | | | | one fails |
| **the same, until the detour has lasted for 1 s** | 10 | 10 | 9 | pass |

29 of 288 against 38 is within chance, so the test still passes partly by luck. `a_young_detour_earns_little_more_credit_than_was_in_flight` fails without the change. The third row is the best lead.

## With a declared rate

A link's credit is now [capped by its share of the rate](../../declared-rate.md), so a queue that passes for distance earns nothing: `it_never_does_on_nics_that_state_their_speed`.
Without a rate the restart's story fails as before. So does the flood through an ingress node at 30 Mbit/s, also with the rate: forwarded packets and the lanes' least credits are not divided by it, and their queues add up.
Both are peers that fill the link, which P6 leaves out, and no session ends. They stay as expected failures.
