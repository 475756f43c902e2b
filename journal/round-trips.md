# Round trips: where a small change waits

The first four sections are of a design that was measured at e0e26f4 and then [shelved](shelved-work.md). [The last](#what-was-taken-up-again) says what is in the product.

## The problem

An UPDATE crosses the network ten times in a row: the door, the input journal and back, the feed, the way to the leader, the append, its
answer, the notice of the commit, and the output journal and back. Four stages also waited for the work before: a shard for its last proposal,
the leader for its last group, a session for its last output, and a withdrawal for the last barrier.

We wrote down the time at every hop. These are p50 / p99 in ms, each from one run on a shared host.

| hop | 16 nodes, burst: before | three sites 20 ms apart, 200 a second: before | after |
| --- | --- | --- | --- |
| input journal | 3.5 / 7.5 | 20.7 / 25 | 20.9 / 34 |
| feed | 1.4 / 5.1 | 10.3 / 12 | 10.3 / 12 |
| waiting to propose | 0.1 / 4.5 | 0 / 29 | 0 / 0.1 |
| to the leader | 0.4 / 1.4 | 10.2 / 12 | 10.2 / 11 |
| waiting for a round | 0 / 0.3 | 16.7 / 21 | 0 / 5 |
| until a node knows of the commit | 0.7 / 1.8 | 31.1 / 33 | 10.9 / 21 |
| applying | 0.6 / 3.1 | 0.1 / 1.8 | 0.1 / 1.7 |
| waiting for a pass | 3.4 / 8.6 | 2.2 / 11 (p90) | 0.1 / 0.4 |
| output journal | 3.1 / 7.0 | 21.3 / 25 | 21.4 / 50 |
| writing frames | 1.7 / 3.5 | 0.6 / 3.5 | 1.3 / 3.6 |
| as clients saw it | 18 / 40 | 107 / 159 | 78 / 120 |

So there are two problems. Between sites it is the trips. On one machine a trip takes 0.2 ms, but a node's only thread is 85 to 90% busy, mostly
with passes, and a change queues behind them at every hop.

## What it did

- **Nothing waits for the work before.** Proposals, rounds and withdraw barriers overlap. So does a session's output, but only by what the distance to its
  standbys explains. When near standbys are slow they are busy, and with output overlapping there too, a starved cluster's output journal took twice as long.
  Large rounds do not overlap either: on a card of 30 Mbit/s that made heartbeats late.
- **A change waits once, for its round.** The leader spaces rounds by the nodes' advertisement interval, and every node begins a pass as the round arrives.
  A second of burst had 1,940 rounds for 162 passes, and now has as many rounds as passes.
- **The interval is measured.** It is five times what a thread takes to send a pass, or less where sessions have threads of their own. It thus follows the sessions, the machine and signing, and never the distance.
  At two and three times, it settled at 1.8 ms on four nodes and 4 ms on sixteen. Forced to 4 and 9 ms, p99 fell from 18 to 15 ms and from 31 to 29.
  Five times was too long for a lone node: 17 ms, and a p99 of 38.
- **Followers count for themselves.** A decision of the leader's term has committed once a quorum holds it, whoever counts. With three nodes a follower knows that
  as the entry arrives. With more, *witnesses* repeat their answers to other followers, where the measured round trips show that this beats the leader's
  word by 2 ms. On one site that is nowhere, which spares 210 messages a round. `cluster/safety/model/commit.rs` checks the rule in 640,000 states,
  and finds a lost entry when any of its three conditions is taken out.

The simulator finds a follower that counts too few in 2 of 150 seeds. Its links are all
equally long, so it has no witnesses. The cluster's own storms over three sites have them.

## Figures

The commit before these changes and the last but one of them took turns, three runs each, on a quiet machine with 32 vCPUs. The peers are Kestrel's, the
table has 100,000 prefixes, and each phase lasts 3 s.

| | before | after | aim |
| --- | --- | --- | --- |
| 16 nodes: p99; cores | 26-44 ms; 18 | 22-24 ms; 14 | 13 ms; 10 |
| 4 nodes | 16-23 ms; 17 | 18 ms; 10 | 15 ms |
| 1 node | 15-19 ms; 5 | 19-23 ms; 6 | 20 ms |
| 2 ms apart: p99 | 124-137 ms | 95-101 ms | 22 ms |
| three sites: p50 at 200 a second | 114-129 ms | 93-97 ms | 65 ms |
| three sites: p99 in a burst | 2.0-2.8 s | 1.0-1.3 s | 130 ms |

The intervals of 4 nodes and of 1 were then shortened, from 5 and 2 times to 3.5 and 1.5. That has not been timed on a quiet machine.

At 2 ms the trips explain a tenth of the time. A trace shows threads whose turns take three times as long as without the lab's relay, which runs ahead of them on the same processors.
We suspect the relay, and have not shown it.

A burst between sites is not limited by its trips. In a traced run it kept up for three seconds. Then some far followers got the log 100 to 200 ms
late, the markers of [pacing](urgent-before-bulk.md) waited for them, and the busiest peers' credit fell below their rate. We have not found why the log was late.

## Taking the journals off the path

The shelved patch's `testing/sim/tests/order.rs` is a model of six orders of saving, deciding and sending.

| design | the model finds |
| --- | --- |
| Save, then use or send | nothing |
| Feed input as it comes | The successor lacks the last UPDATE, and a shard steps back. |
| and let shards ignore what is older than they have | The same, once the shard's owner dies too. That takes no second fault: a node owns both slots and shards. |
| and put the offsets in the log, for a shard's new owner to wait for | It is safe. But the shard then waits for a peer to resend, and with it every other peer's routes (P6). |
| Send output as it is encoded | The successor merges two decisions into one pass, and sends another byte at the same place (P1). |
| and make every round a pass of its own | nothing |

Early input thus needs the bytes themselves in the log, and so on every node. Early output needs standbys that can encode any past round just as the owner did,
with its deferred withdrawals, its quarantine and its rules, and a journalled way out for each KEEPALIVE and each slow reader. Neither is built.

An unsafe patch showed what they would gain. These are p50 / p99 in ms, from one run on a shared host.

| | both journals on the path | input off | both off |
| --- | --- | --- | --- |
| three sites, 200 a second | 85 / 107 | 64 / 83 | 44 / 62 |
| 16 nodes, burst | 21 / 46 | 16 / 34 | 13 / 37 |

So a change still crosses between sites for three and a half round trips at the median, counting the door, where it took five and the waits. With both journals on its way
it cannot take less than 70 ms there, and the aim of 65 needs one of them gone. We keep the safe order.

## What was taken up again

Overlapping proposals (`deciding/decider/proposals.rs`) and rounds (`leader/rounds.rs`), and followers that count for themselves. The last two apply only between sites. Withdraw barriers still run one at a time.
Rounds overlap by the links' credit, where the shelved design had a fixed 256 KiB, so a narrow link has no more queued than before.
They also overlap only for two round trips. Without that bound, a healthy node was taken out in 5 of 300 runs in which all links lose a tenth, against 1 or 2, and a cut between zones took over half a second to resolve.

**The shelved design would now give wrong answers.** Since then the API and each first table begin with a read index, which was the leader's applied index.
A follower that counts for itself is ahead of that, so one node could have denied a route that another had already sent. The read index is now the end of the
leader's log, with its term. An entry of a later term proves it too, as that end may never commit.

Six nodes in three sites 20 ms apart, 120 clients, 200 changes a second, one run each on a busy machine: p50 went from 118 to 96 ms, and p99 from 169 to 119.

| a lone update, in round trips | at worst | at best |
| --- | --- | --- |
| ingress node to the session's owner | ½ | 0 |
| input journal | 1 | 1 |
| feed | ½ | 0 |
| to the leader | ½ | 0 |
| until the client's node knows of the commit | 1 in the leader's site | ½ elsewhere |
| output journal | 1 | 1 |
| sum | 4½ | 2½ |

From the session's owner to a client outside the leader's site that is 3½ at most, and to one inside it 4. Deciding all shards in the leader's site would make it 3½ for all.
That was not built: a third of the nodes would do all the selecting, and every change of leader would move every shard.

## The tick

Small rounds are a third of the nodes' median advertisement interval apart, and 4 ms at most. These are 3 s of the skewed burst on 16 nodes with 1,200 clients and 60,000 prefixes, on 32 cores.

| rounds are apart by | p99 of each run | the nodes' cores |
| --- | --- | --- |
| nothing | 29, 29 ms | 19.8, 20.2 |
| **a third of the interval** | 55, 28 ms | 18.5, 20.0 |
| nine eighths, so that each round begins a pass | 33 ms | 18.0 |

The seeds differed, and the runs are too few to tell the first two rows apart. The last may save two cores, but a study at f675947c found its p99 1.4 times as high, so it was not taken.
