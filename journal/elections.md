# Electing the next leader at the first try

## The problem

While the leader is silent, every decision waits. Its death put a burst's p99 at 116 ms, against 31 ms for any other node's.
The `raft` crate counts ticks, and draws random timeouts from a generator of its own, which is both slow and beyond the simulator's seed.

## The options

| | |
| --- | --- |
| The crate's timers | Never ticked. The leader sends its own heartbeat, which also carries the commit index and the lease. |
| A named successor that uses the crate's pre-vote | Dropped on paper. A leader that dies between two sends leaves logs of different lengths. The successor's may be too short to win, and then the next in line must time out too. |
| **A pre-vote whose replies say where each log ends** | The successor nominates a node that will win. |

One late reply can complete several pre-votes at once, and those nodes then split the vote. So a node that could win first nominates an earlier
successor, and gives it 48 ms. It does so only once between two leaders: when it did so in every term, a successor that could not reach a majority held up
the election for ever. The vote can therefore still split, which costs another 160 ms.

## A busy leader is replaced before it is declared dead

A change of leader moves no session, and a wrong one costs only a vote. So while decisions flow, the election begins after 48 ms of silence. The old leader is still
taken out only after 160 ms, counted from before the election, and if it was merely slow it goes on as a follower. On virtual time, with 16 nodes and 20 seeds,
decisions flow again after 55 ms at the median and 64 at worst.

Verdicts and the horizon need a leader that lasts. So after two changes of leader within 30 s, the normal timeout applies for 30 s.
A leader that steps down says so in a hello, and nobody waits for its silence.

## When the leader's site is lost

In `kestrel-sites` nobody was suspended, and work moved only with the verdict, 240 ms after the loss. On virtual time, with sites 20 ms apart, these are the times until no node waits for the site:

| | 6 nodes | 16 nodes |
| --- | --- | --- |
| A new leader may suspend those that never answered it, however full its links get afterwards. The silence of the last leader's zone counts from before the election. | 227-249 ms | 230-237 |
| Successors in the last leader's zone come last. A dead one's turn had cost 68 ms. | 159-181 | 230-237 |
| A zone is suspended in one entry, and the first round waits until the first answers are due. The entry had queued behind the election's backlog, on links in slow start. | 159-181 | 170-180 |

The least for this design is about 160 ms: 48 of silence after the last heartbeat's 10 ms, and a round trip each for the pre-vote, the vote, the first answers, the commit and its news.
