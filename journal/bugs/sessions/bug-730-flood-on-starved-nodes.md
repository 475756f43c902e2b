# Bug 730: a flood on starved nodes can end bystanders' sessions

**Open.** The audit's `floods-routed` showed it at `9461f3a0`, on 32 cores with a load of 70 to 120. `target/audit 'floods-routed: many peers'` runs only that attack.
200 peers flood their own connections, with 270,000 packets a second in all, while six nodes with one thread each restart in turn.

For two minutes the leader kept moving the doors, 119 times, as peers were not heard through them. One node had not left a minute after SIGTERM, and another took 54 s.
The audit counted 17 faults of P1, and five more bystanders lost their sessions. Afterwards all tables were right within 0.6 s.

The cause is not proven. In the second minute the watchdog saw workers get 5 to 10% of a core, but it said nothing in the first, when sessions had already ended.
Connections were newly policed 1,509 times, so each move may let the flood through again until its new owner has noticed it.

Nor is it known whether `97dcb383` does the same. With that attack alone and a load near 60, the six restarts took 19 s there and 33 s at `9461f3a0`, in one run each.
In another full run at `9461f3a0` they took 11 s.

## Other runs on that machine

| Part | Failure | What the logs show |
| --- | --- | --- |
| `floods-routed` | P3: one comparison of tables passed its 30 s, after the attacks | Workers ran for 0 to 12 ms in a second, and were taken out as stuck again and again. No session ended, and the four later comparisons were right. |
| `floods` | P6: a healthy node was taken out | Its worker had run for 42 ms in 1,017. |
| `upkeep-five`, at `3c36780e` | P7: a node had not left after a minute | For 45 s it was needed for the majority, as joins took over 20 s each. It then drained for 15 s, until it was killed. The watchdog said nothing. |

At `9461f3a0` all three parts passed once the load had eased, each in under two minutes.

## An attempt, which failed

A node whose steering had missed two ticks [reported no silent peer](../../../experiments/ingress-searches.patch) for the next 1.5 s. In the simulator all three nodes waited up to 50, 150 or 300 ms for each turn,
under `link` and `routed`, with hold times of 3 and 9 s.

| of 72 runs each | as it is | with that rule |
| --- | --- | --- |
| no other fault: failovers | 0 | 0 |
| one port drops the peers' packets: runs that lose a session | 9 | 24 |

So starvation alone moves no ingress address there, and the rule only keeps real faults from their remedy. A node that drops packets itself is like a port that does: to spare it would keep the peers' packets where they are lost.
The simulator has no kernel queues, so it cannot show the flood's part.

## A second attempt, which changed nothing

With that attack alone on four cores, ingress failed over 340 times in seven minutes. We guessed that the flooders seem silent because their own packets are policed, so a policed session reported no silence.
In one run of 130 s each there were 62 failovers with that rule, and 72 without. One bystander's session ended without it, and none with it, which so few runs cannot tell from chance. It is in the same patch.
So the silent peers are mostly not being policed at that moment. Where their packets are lost was not traced.

## A third attempt, which did not help

[The journal carried](../../../experiments/policed-across-moves.patch) whether a connection is policed, so that its next owner went on with that at once. These are single runs of that attack, side by side on a machine with a load of 140.

| | as it is | with the patch |
| --- | --- | --- |
| four cores | passed in 95 s | passed in 98 s |
| two cores | passed in 278 s | no verdict within 400 s |
| there: connections newly policed | 895 | 1,524 |
| there: log lines about peers that were not heard | 143 | 275 |

The second run was half as long again, so both rates are about what they were. Moves are probably not what ends the policing.

**The test.** `PART=floods-routed ONLY=lost attack_during_restarts.py own` is expected to fail. In the runs above ingress kept failing over, but no session ended.
