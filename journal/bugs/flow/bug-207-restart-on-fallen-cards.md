# Bug 207: a restart on cards that had just fallen to 8 Mbit/s ended sessions, once

**How it showed.** In the outside check at `74597fd`, in `narrowing_paced_takeover`, a case of [bug 97](bug-97-keepalive-behind-copies.md) that had passed since its fix.
160 peers with a hold time of 3 s flood three nodes, whose cards fall from 30 to 8 Mbit/s, and one node is restarted. The hold timers of 53 of them expired, which is about one node's share (P1).
None of the 20 clients lost its session, and only the restarted node was taken out. Seven other checks ran beside it, on other cores.

**Cause.** A flooding peer's KEEPALIVE waits in the journal's outbox for its slot's turn, and a round of turns is bounded in bytes, not in time. The nodes' logs of the failed run were not kept,
so we traced each link and each slow commit in other runs, most of them at 5 Mbit/s.

- The shares of some 80 slots add up to about three times the link's credit. That is 45 to 70 KB at the least credit, and up to 150 KB while a queue passes for distance ([bug 135](bug-135-queue-taken-for-distance.md)).
- The restarted node's links took up to some 400 of a survivor's 625 KB/s, first for some seconds before it was in service, and then for its slots. The cards' queues were full, and the survivors' frames waited 200 to 480 ms for their acknowledgements.
- Their journal fell from about 300 to 30 KB/s, and a round took up to 1.8 s. Of the slowest commit's 2.2 s, 1.8 passed before its order left the outbox. The takeover itself was long over, and commits did not wait for a joiner.
- A client's KEEPALIVE needs no turn, as its slot has nothing waiting. That fits the failed run, in which only flooding peers lost their sessions.

**What was measured.** To tell whether it is new, the case then ran a fixed number of times on this program and on that of `bc80388`. In the last two rows it also noted the longest silence at any peer.

| | `bc80388` | `74597fd` |
| --- | --- | --- |
| unchanged: runs in which a session ended | 0 of 9 | 0 of 9 |
| 8 Mbit/s: the longest silence in each of three runs | 1.3, 1.5 and 2.2 s | 1.2, 1.5 and 2.2 s |
| 5 Mbit/s: the same | 1.7, 1.9 and 1.9 s | 1.9, 2.2 and 2.4 s |

Those silences were all at flooding peers, and ended 5 to 13 s after the restart. So both programs come within a second of the hold time, and the code that paces input and links did not change between them.
It is probably older than these commits, but so few runs do not prove that. A hold time of 9 s was not tried.

**Tests.** `a_small_record_commits_soon_when_a_congested_link_falls_to_an_eighth`, in `slot/link_tests.rs`, sees a wait of 3.4 s on virtual time, and is expected to fail.
`narrowing_paced_takeover`, unchanged, is listed as open. It shows the bug only rarely: in 1 of 13 runs at `74597fd`. Bug 97 keeps its other case and its unit tests.

## Smaller shares on a congested link

A link counted as congested while its credit was at most 128 KiB, and queues had lately added over 50 ms to its round trip. Input was then shared out as if the credit were 8 KiB, with one order waiting for each slot,
and a flood counted in the link's demand until its order had arrived. The unit test's wait fell to 2.2 s. These are real processes on a busy machine, with the longest silence at a flooding peer in each run, in seconds:

| | as it is | with smaller shares |
| --- | --- | --- |
| the case, 8 Mbit/s | 1.3, 1.5, 1.7, 1.9 | 0.8, 1.0, 2.6 |
| 5 Mbit/s | 1.6, 1.8, 2.6, 3.0 | 0.9, 1.1, 2.1 |
| 8 Mbit/s, from 20 s before the restart | 1.4, 1.4 | 0.9, 1.0 |
| 5 Mbit/s, the same | 2.2; and 4 peers' hold timers expired | 1.2, 2.1 |
| 8 Mbit/s, and a second node is restarted too | 1.3 to 1.7 in six runs | 0.7 to 1.1 in six runs |
| the peers' median retransmission timeout after the first restart, in the first and fifth rows | 3.3 to 5.9 | 5.0 to 8.7 |

**It was not kept.** The usual silence is a third shorter, but one run of the case still came within 0.4 s of the hold time, and that run was not traced.
And the peers' timeouts grow past the 7.5 s that a moved session is given, which is what ends sessions in [bug 209](bug-209-second-move-on-narrow-cards.md). So it may only trade one loss for another.
In these runs each program lost one session that way. A healthy node was taken out once as it is, and twice with the change. The scenarios and the simulator were not run on it.

**Wrong guesses.** Shrinking the shares in proportion to the queue's delay still left 1.7 to 2.4 s at 5 Mbit/s. The rate falls faster than a round trip can tell, and shares that were taken before then still have to leave.
And when one acknowledgement empties the outbox, the demand looks like nothing, so the next slots each take a large share.

## What a returning node fetches yields

**This was kept. It narrows the bug, and does not close it:** the unit test above still fails, as its link falls for no reason that we control.

At each tick, replication looks for links to standbys for which slots wait, and whose credit a queue has cut. While there is one, the feed to a node that is getting copies has only half the least such credit in flight,
and the pieces of a Loc-RIB are cut to match. That is never under 8 KiB, so the node is not starved, and with no such link nothing changes. No message between nodes changes.

These are real processes on a busy machine, old and new side by side. Times are in seconds.

| | before | now |
| --- | --- | --- |
| **the case, watched for 53 s,** ten runs each: sessions ended | 0 | 0 |
| the longest silence | 1.3 to 2.2 | 1.2 to 1.7 |
| the peers' median retransmission timeout, at its highest | 3.7 to 5.8 | 2.9 to 3.8 |
| runs in which some peer's was seen above 7.5, of eight | 4 | 1 |
| until the node is in service | 3.5 to 8.3 | 4.9 to 5.7 |
| 60 new routes, sent 13 s after the restart, in eight runs: until a client has 42 | 2.6 to 5.3 | 1.1 to 1.8 |
| until it has all | 9 to 16 | 25 to 32 |
| **`narrowed_second_takeover`,** four runs each: sessions ended | 0 | 0 |
| the longest silence | 1.3 to 1.9 | 1.4 to 1.6 |
| **the same at 5 Mbit/s, with 20 s more before each restart,** six runs each: the longest silence | 2.5 to 3.0 | 1.4 to 2.1 |
| the median timeout, 13 s after the first restart | 7.0 to 10.8 | 3.4 to 6.5 |
| runs in which peers' hold timers expired | 4 | 0 |
| runs in which ours did (bug 209) | 1 | 3 |
| sessions ended | 76, 38, 21, 13, 0, 0 | 4, 2, 1, 0, 0, 0 |

**Cost.** On such cards the returning node takes about twice as long to read its shards, and their routes wait that long. Neither program had restored all copies within the 53 s, so the time until settled is not known.
The feed is what matters: four runs with each half alone showed the gain with the feed's limit, and none with that of the Loc-RIB.

**Tests.** The story `a_restart_during_a_lasting_flood_on_narrow_cards_takes_no_other_node_out` failed before. `a_returning_node_must_yield_only_while_…`, in `replication/tests.rs`, says when the limit holds,
and `a_channel_that_is_held_back_…`, in `mesh/tests.rs`, that all still arrives. The smaller pieces have no test of their own.

**A second reader** compared old and new in the simulator, with 2 to 30 peers that flood without a pause. Each figure but the first is from one run.
On other seeds of that story, at 12, 16 and 20 Mbit/s, a healthy node was taken out in 18 runs of 38 before, in 5 of 37 with the change, and in 4 of 37 with the feed's limit alone.
So the gain is real, but the story passes by luck: with the feed's limit alone, one of its own timings fails. After a death with no restart, old and new gave the same times.
After a restart, the limit costs also on wider cards. Where links had just grown to a round trip of 50 ms, another peer's routes waited 8.4 s for 3.6 at 100 Mbit/s, 9.3 for 4.0 at 50, and 14.7 for 6.9 at 30.
On links that were that long from the start, they waited 3.9 s for 4.5 at 50 Mbit/s, and 9.0 for 7.5 at 30. One narrow standby holds the feed back also to a node whose own link is wide:
with links of 10 Mbit/s to one node of three, the copies were restored after 35 s for 16, and in another such run a healthy node was taken out, which the old program kept.

That reader advised undoing it for those delays. We kept it, since no promised bound was seen broken by them, and it saves sessions and healthy nodes.
At Kestrel's size, `maintenance-night` passed with the same times as before.

What is left to try is to keep the card's queue short, as for bug 135.

**What is still open, in short.** When a node restarts while 160 peers flood cards that have just fallen to 8 or 5 Mbit/s, those peers can hear nothing for about 2 s, as their KEEPALIVEs wait behind other peers' input. A link that falls to an eighth can make that longer than a hold time of 3 s.
