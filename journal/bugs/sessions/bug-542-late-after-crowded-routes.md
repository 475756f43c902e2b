# Bug 542: clients are behind for over 30 s after crowded routes have churned

**Open.** It was first seen in the audit's `all-at-once` at 70715502, on a machine that had twice as much work as cores.

In the sixth attack, peers change a thousand paths to each prefix while two nodes restart. Thirty seconds after input had stopped, clients lacked about the last three seconds of
honest changes, 76,804 routes in all (P3). After the next attack all tables were right within 0.6 s, so the routes were probably late and not lost.

The cause is not known. That commit still [postponed floods](../../merging-floods.md), which has since been taken out. By itself the attack passes: tables were right after 3.7 and 9.8 s
at 5d37094f, and after 2.5 and 9.8 s at 3a013fcf. But the attackers now get five times as much input acknowledged, so [the new pacing](../../distance-and-credit.md) is the other suspect.

At 7e6f84ba, on a machine as busy, the same attack failed in another way. The killed node was no standby a minute after its restart, so the node that had been sent SIGTERM stayed.
No session ended, and tables were right 1.2 s after the input had stopped. The part had passed at ff4447b3, and a regression is not ruled out.

**Test.** `make audit PARTS=all-at-once`.

## A trace, and an attempt

In a run whose tables were right after 9.7 s, the busiest honest source had up to 270 KiB that was not yet acknowledged. The clients were right within about 2 s of its last ACK.
So the routes wait at their source. By reading, each session falls to the same least credit, whatever its changes cost, and the attackers make the markers' trips long.

[`many-paths-credit.patch`](../../../experiments/many-paths-credit.patch) divides the least credit by up to 16 for a peer with a thousand paths to a route. Seconds until the tables were right:

| | without | with |
| --- | --- | --- |
| four cores, in turns | 2.4, 5.8 | 3.7, 2.8, 2.2 |
| two cores each, side by side | 16.1 | 25.5 |

It showed no gain where the cores were short, and was dropped. The attackers wrote about as much there. They are closed over 25 times in a run, and each new session begins with full credit, which may be why.
No run reached 30 s, nor did two runs of the whole part, at 19 and 15 s. `attack_during_restarts.py thousand` runs the attack, and may fail.

## Churn keeps a rate

A trace of [bug 497](bug-497-growers-get-bystanders-closed.md) showed the same from the other side. Once trips last over a second, for whatever reason, every busy session has 8 KiB for each. The audit's busiest source needs
about 6 KB of credit a second. So it falls behind for as long as others keep the trips long, and has that backlog to send when its input stops.

**Fix.** A peer that sends no table gets the least credit for every half second of a trip, up to the 64 KiB that it starts with (`pacing.rs`). No peer has more on its way than a new session may, so the worst queue is as before.
This does not depend on what the attackers' changes cost, nor on their sessions being new.

Tables were then right 2.9 and 1.8 s after that attack, against 7.6 s before (single runs on eight shared cores). The 30 s were not reached before either, so this is the mechanism and not the failure itself.

**Test.** `churn_keeps_a_rate_when_others_make_its_trips_last_seconds`.

**Cost.** If churn alone overloads a cluster so far that trips last over half a second, its queue can become eight times as long. That was not measured.

**Left.** On starved cores the restarted nodes can take over a minute to get their copies, which the audit also counts as a failure.

## It is no longer only starved cores

The whole audit's `all-at-once` failed at 260a25da and at 4b9042f1, on 16 to 20 cores beside other labs of the audit. In the same attack a restarted node was ready only after 44 s, or the stopping one had not left after a minute. No session ended, and no route was wrong or late.
Four labs then ran that attack side by side on 20 cores, two with 0.2.0. It lasted 68 s in one of ours and 167 s in one of 0.2.0, and the other two were stopped after three minutes. So it is no regression.
By reading, each copy and hand-over waits for a trip through queues that the attackers' least credit keeps seconds long. Nothing further was tried.

## At f786a859

The whole of `all-at-once` settled in time after every attack, on four calm cores, and failed only for [memory](../memory/bug-2682-uncounted-memory-outgrows-the-slack.md).
This attack passed alone in two runs of two on three cores, where the cluster was whole 12 and 19 s after the last restart. By then most attackers had been closed for their paths.

**A wrong guess** was that a shard's reader takes the attackers' churn for the size of their answers, and so asks one slot at a time. A trace showed expected answers of 7 KiB at most, in a window of 64.
Lots of 20 shards took 0.4 to 2.6 s each, and slots' copies ended at about 30 a second.

**It stays open.** In the growth attack on those three cores, of which the audit took one, the stopping node needed a minute to leave, and three healthy nodes were taken out.
