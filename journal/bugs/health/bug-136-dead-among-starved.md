# Open in part: bug 136, among starved nodes a dead one stayed in service for seconds

**How it showed.** On virtual time, most nodes ran for a tenth of the time, and another died. It was out after 4 s, and 6.6 s at most. e0e26f4 was no quicker.
Its sessions and shards stand still until then, so a session with a hold time that short can end.

**What is promised.** Nodes take ["up to 800 ms on starved machines"](../../../docs/deployment.md) of silence for a death, and timeouts ["stretch by themselves, up to 800 ms"](../../../docs/configuration.md#cluster).
Neither says that this is time in which the leader runs.

**The cause.** Silence is measured on a clock that stands still while a node waits for a processor, as it hears nobody then. So a starved leader's 0.8 s lasted several seconds.
So did a follower's wait for a dead leader, and for the end of a term whose vote was split.

**The fix.** From 0.8 s on, a silence counts in real time, as far as it was witnessed: every datagram of a majority came meanwhile, and none of that node's, or it says that it heard nothing.
A gap in a witness's numbers begins the count again, so an outage counts against nobody. The count ends at the witnesses' echoes, so neither does what waits to be read.
To keep [bug 96](bug-96-starved-majority.md) away, the silence must also be three times the worst scheduling delay known, and that must be under 0.4 s, where its scale ends.
The leader and the election use the same function, `Local::silence`. No message has changed.

Most or all of 3 to 9 nodes were throttled, the leader among them. These are the seconds until a node had applied the removal, as median and most, in 480 to 1,200 runs each:

| fault | the nodes run for | before | now |
| --- | --- | --- | --- |
| a follower dies | a tenth, with pauses up to 0.26 s | 4.0, 5.3 | 1.1, 2.2 |
| it goes deaf | the same | 4.2, 5.3 | 1.2, 2.2 |
| the leader dies | the same | 5.1, 10.7 | 1.2, 3.3 |
| it goes deaf | the same | 11.9, 14.1 | **8.5, 9.9** |
| a follower dies | 10 ms of every 100 | 1.3, 1.4 | 1.0, 1.0 |
| | a fifteenth, with pauses up to 0.41 s | 6.0, 7.4 | 1.7, **6.6** |
| | a twenty-first, with pauses up to 0.58 s | 8.4, 10.6 | **8.4, 10.6** |
| | a tenth, but one turn in ten is missed (245 runs) | 4.4, 5.6 | **4.0, 5.6** |

**The tests.** In the cluster's `detection`: `a_dead_node_among_throttled_ones_is_taken_for_dead_after_800_ms`, `a_deaf_node_among_throttled_ones_is_out_within_2500_ms`
and `a_dead_leader_among_throttled_nodes_is_out_within_4_s`. Each fails without the fix. Bug 96's tests and its case `starved_majority` pass.

**Cost.** A live node that alone pauses for 0.8 s, and three times as long as any has lately, is now taken out by a starved leader too, as it always was by a healthy one.
These are the runs in which a live node was taken out, with the same seeds, in 20 s of throttling without warning:

| pauses | runs | before | now |
| --- | --- | --- | --- |
| up to 0.26 s, as in bug 96 | 2,400 | 8 | 8 |
| the same, with an outage of all links for 0.2 to 2 s (8 s in all) | 480 | 2 | 2 |
| the same, and every node loses 2% (10 s) | 480 | 212 | 212 |
| the same, but one turn in ten is missed | 800 | 6 | 6 |
| up to 0.09 s, and 90 ms of every 100 | 800 each | 0, 0 | 0, 0 |
| up to 0.41, 0.58 and 0.87 s | 800 each | 4, 6, 29 | 4, 6, 29 |
| up to 1.4 s | 480 | 51 | 51 |
| each node has its own share, from a third to a thirty-first | 800 | 216 | 216 |
| exponential, with a mean of 75 ms | 800 | 17 | 17 |
| exponential, with a mean of 110 ms | 800 | 64 | **66** |

Why the old code loses those nodes was not looked into. Seven of the first row's eight are two starved nodes of three, as under bug 96's "what no fix can do".

**Wrong guesses.** The first version left a term without a leader on the old clock, and a split vote then took 6 to 10 s. With no margin over the scheduling delay,
it took out live nodes in 18 and 67 runs of the last two rows. With four times the delay it was 64 in the last row, but at a tenth of a core that waits over 1 s.

**What that left.** The first two are taken up under [the second fix](#the-second-fix).

- While a pause of 0.4 s or more is remembered, the old clock alone counts (`a_dead_node_among_ones_that_pause_for_half_a_second_is_out_within_5_s`). Nodes do not say how long
  such a pause was, so a live one may be silent for any time. Without that exception the test passes, but what this costs live nodes was measured in only 40 runs.
- A starved leader that goes deaf has no witnesses, and steps down by its own clock (`a_deaf_leader_among_throttled_nodes_is_out_within_5_s`). No fix was tried.
- With pauses of 0.27 to 0.4 s, the silence that is tolerated is up to 1.2 s. And where datagrams are lost, little time is witnessed.

**A second reader** found that the fix could take a live node out of a cluster that was not starved at all. A new leader counted a follower's silence from its last hello, which may be
half of `dead_after_ms` older than the silence. With 800 ms, a follower that was cut off for less than that while the leader crashed was taken out in 53 of 240 runs, and in none before the fix.
Now a new leader counts from its election, as it does on the old clock, except for the last leader and its zone. It is none again, and `a_new_leader_gives_a_follower_all_of_a_long_dead_after` fails without that.

Old and new code were also compared in 240 runs each, starved and not, with `dead_after_ms` at 160 and 800, and with zones 100 ms apart: a pause of all nodes, outages, and restarts of the leader or a follower.
They took out as many nodes, and none in 90 runs each of a pause or an outage with one or two nodes. Among starved nodes, real faults of about a second now get their remedy: a mute leader is replaced
(180 elections for 38), and in 7 runs a follower whose link to the leader was cut went out as silent. The runs with 2% of loss and with unequal shares are explained under [bug 157](bug-157-shared-loss.md).

Two of the tests had first failed on one seed each, and a wake of 2 ms was then put between their two spells of throttling. The reason was sound, as two pauses ran into one, which is the case that stays open.
But it also let every node run just before the fault. Now the throttling goes on unbroken, with the same seeds and limits. They pass, and fail without the fix. Their limits come from the measurements, not from a promise.

On real processes, six of seven nodes were starved and the seventh was stopped. Its removal was decided after 1.0 to 1.4 s in four runs, three of them with an election. No other node was taken out, and no session ended.

**A third reader** did not break the count from the election. With 5 and 7 nodes, 400 and 800 ms, and a leader that was killed or crashed, no follower that was cut off for less than that went out as silent,
though some did as lossy, for another cause. A leader and a follower that were cut off together among seven starved nodes were both out within 3.2 s in 40 runs (10.3 s without the count in real time).
The two replaced tests keep their seeds and limits, no longer wake the nodes before the fault, and fail without the fix.

## The second fix

Nodes now say how long a pause was, also beyond 0.4 s, so the rule of three times the worst delay needs no exception. Every other use of the delay still ends at 0.4 s. The field's format is the same.
And a leader counts a quorum's silence in real time, without witnesses, from 1.6 s and four times the worst delay on. If it is wrong, that costs an election.

Five throttled nodes, on virtual time. Seconds until the removal, as median and most of 800 runs:

| fault | pauses up to | before | now |
| --- | --- | --- | --- |
| a follower dies | 0.26 s | 1.2, 2.2 | 1.2, 2.2 |
| | 0.41 s | 1.8, 6.9 | 1.8, 3.3 |
| | 0.55 s | 8.1, 10.1 | 2.4, 4.5 |
| | 0.84 s | 12.1, 16.2 | 3.7, 7.2 |
| the leader dies | 0.55 s | 11.1, 12.7 | 3.6, 5.0 |
| it goes deaf | 0.26 s | 8.7, 10.3 | 2.6, 3.4 |
| | 0.55 s | 24.4, 27.2 | 4.3, 5.7 |

Both expected failures are now ordinary tests, with the same limits and 20 seeds in place of one. It was not run on real processes.

**The cost.** An outage of all links for 0.2 to 4 s among throttled nodes now brings an election in 518 runs of 800, where it brought none. It took a live node out in 9 before, and in none now.
Those elections first showed [bug 192](bug-192-starved-passed-for-slow.md). With that mended, live nodes went out no more often under steady, unequal or exponential pauses, or when all stopped for up to 20 s,
but for 114 runs of 800 against 113 on one set of seeds, where two of three nodes paused for a mean of 250 ms.

**Still open.** Three times the longest pause can be more than the 800 ms that are promised. A live node is silent for longer than those too, so to keep them would take live nodes out.
`a_dead_node_among_ones_that_pause_for_a_second_is_taken_for_dead_after_800_ms` is expected to fail. Where datagrams are lost, little time is witnessed, as before.

**A second reader** throttled most or all of three and five nodes for 20 s, with pauses of up to 0.55 or 1 s, also with 2% of loss. In six such settings of 40 runs each, the second fix added no removal and no change of leader.
It has one more cost. Where all pause for up to 0.55 s, and one pause in fifty is up to 2.5 s longer, a live node went out in 9 runs of 40 among three and in 7 among five, where none did before.
Such a pause looks like a death, and among nodes that pause half as long the old code took it for one too: both did in 11 runs of 40.
On real processes `starved`, `pause` and `half-dead` passed, once each.

## A third attempt, which failed

The margin of three times the longest pause was lowered, and taken away. Three or five nodes were all throttled for 20 s, and then a follower died. These are the seconds until its removal, as median and most of 200 runs on virtual time:

| margin | pauses up to 0.55 s | up to 1 s | a live node went out |
| --- | --- | --- | --- |
| three times, as it is | 2.4, 3.3 | 4.4, 7.7 | never |
| twice | 2.0, 3.0 | 3.6, 7.1 | never |
| one and a half times | 1.8, 3.0 | 3.3, 7.1 | never |
| none | 1.8, 3.0 | 3.0, 7.1 | in 1 run, at 1 s |

So even with no margin a hold time of 3 s is not safe: the witnesses must each run once before the verdict, and a majority again to commit it. These pauses have a fixed limit, which flatters a small margin.
With exponential ones, having none took out more live nodes, as is said under the first fix's wrong guesses. The gain is a third at best, and the margin stays.

No rule can keep the 800 ms here. Until a pause of 1 s is over, the others see just what they would see of a death. Whatever takes the dead node out by then takes that one out too, for trouble that most nodes share (I15).

**What is still open, in short.** While the leader and most nodes are starved, a silence must last three times their longest pause, which can be more than 800 ms. With pauses of 0.6 s a dead node is out after 2 to 5 s, and a dead or deaf leader after 3 to 6 s. Longer pauses, or loss as well, take longer. A session with a hold time that short can end.
