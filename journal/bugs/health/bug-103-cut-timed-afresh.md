# Bug 103: a cut at the leader's zone took up to twice the promised half second

**How it showed.** On virtual time, 3 to 16 nodes in three zones had each way between zones cut. These are the longest times, in ms, until one side was out, with the leader on one side:

| round trip between zones | the zone is deaf | nobody hears it | one way to one other zone |
| --- | --- | --- | --- |
| none | 448, now 450 | 424, now 310 | 690, now 448 |
| 30 ms | 572, now 462 | 554, now 320 | 858, now 444 |

**The causes.** The leader stepped down, and the next timed the fault afresh, unless it was itself an end of the link. It did the same with the silence of the old leader's neighbours.
And an election and two entries take six round trips, for which no wait made room.

**The fix.** Each answer to a heartbeat says for how long its silent links have been so. A new leader counts from there, and acts as soon as all that hear it have answered.
It also counts the silence of those in the last leader's zone from before the election. The wait for a faulty link is shorter by two round trips, and by four if the leader is to go.
It is never less than `dead_after_ms`, and a round trip that a queue explains does not count.

**The tests.** `a_new_leader_does_not_time_a_cut_between_zones_afresh` and `zones_30_ms_apart_lose_the_leaders_within_half_a_second` in the cluster's `zones`. Both fail on the old code.

**Cost.** An answer has one more list, so the protocol has changed. Between far zones, a link that is out for 0.35 s may cost a node its tenure, where it took 0.43 s.

**Wrong guesses.** The first tests always had the leader in the largest zone, where the other side is chosen and nobody steps down.
And the shorter wait was first given only to complaints of the leader, but its own complaints come first.

**What is left** is [bug 104](bug-104-far-zones.md).

**A second reader** tried the fix on virtual time, and found three holes. Each test fails without its fix.

- After an outage of all links, the new leader held it against up to five healthy nodes. [Bug 128](bug-128-outage-cost-the-leader.md) has the fix.
- Among starved nodes, one in a dead leader's zone went with it, in 4 of 2,880 runs. Now only a silence that began with the leader's counts from before the election
  (`a_throttled_node_is_not_taken_out_with_a_dead_leader_of_its_zone`).
- With zones 16 ms apart, one idle cluster in twenty still took 0.6 s. A node of the deaf zone stood for election, and the votes that the leader's zone gave it were lost.
  Now those come first that have heard the leader step down, and that nobody is deaf to (`a_zone_that_is_deaf_to_the_leaders_does_not_split_the_vote`).
  The answer to a pre-vote has one more flag. To prefer the fewest faulty links was a wrong guess: after deaths the nodes count differently, and that split votes too.
