# Bug 80: pacing's collapse, and credit that is earned for nothing

**The collapse** under overload and between sites is [bug 11](../flow/bug-11-pacing-collapses.md), and has the same fix and test. Between sites a lull measures
what the links do not explain.

**A second reader** found that not enough between far sites. Credit grows by the share of a trip that is to spare, which was small, and lulls took two
fifths of the time. In pacing's model, with links of 50 ms and trips of 300, the slowest stage was busy for 4% of the time, no more than without lulls. Now a
flood may queue for as long as the links explain of its trip, and lulls are at least 24 such times apart. That gives 86%, in
`a_flood_between_far_sites_is_not_starved`. These are single runs of the first phases of `sites` on four cores, with 100,000 prefixes, 400,000 paths and a delay of 25 ms each way:

| | without lulls | with the first lulls | now |
| --- | --- | --- | --- |
| load | 57.9 s | 19.7 s | 10.6 s |
| one feed announces | 26.4 s | 17.0 s | 7.6 s |
| a flood, in which the leader's zone dies | 19.3 s | 14.8 s | 7.9 s |

The cost is that other peers' changes may wait up to one more trip behind a flood that fills a far cluster. The bystanders of these runs did not.
With links of 100 ms the model still takes over ten seconds to earn its credit. The reader saw no small fix for what follows.

## Open: credit that is earned with cheap input

**How it shows.** A peer earns credit with input that costs little, and then sends costly routes. In pacing's model, routes that become twenty times as
costly queue once for 913 ms, and not for 50. `credit_earned_with_cheap_input_cannot_be_spent_on_costly_routes` in `node/pacing.rs` is expected to fail.

**Cause.** Credit is in bytes, and what bytes cost is known only once they have been acknowledged, parsed and decided. The queue is then bounded by the
session's window, of 512 KiB for a near peer, and not by time.

**What was mended.** Under a long import policy that queue did pass P3's 30 s, and nodes were taken out (`cheap_then_costly`). Credit now has a cap that follows from the policy, as [bug 47](bug-47-long-import-policy.md) describes,
and the slowest change in that case took 1.4 s.

**What was tried for the rest.** The same cap for every peer, in pacing's model:

| cap | 32 KiB | 64 KiB | 128 KiB | 256 KiB | none |
| --- | --- | --- | --- | --- | --- |
| the queue, when routes become twenty times as costly | 81 ms | 161 ms | 325 ms | 607 ms | 913 ms |
| how busy the slowest stage is, with trips of 55 ms | 10% | 21% | 40% | 72% | 93% |

Only the first passes the test, and it is bug 11 again. We see no way round that. To keep a stage busy, a trip's worth of input must be on its way, and the peer chooses what that is after its window has been promised.
Weighing input as it arrives comes too late: what a window has let in must be acknowledged within a second ([bug 21](../flow/bug-21-paced-takeover.md)), and withdrawals then wait for it (I8).
To let only input that changes a route earn credit does not help, as cheap changes earn it as well.

**A second reader** reran `cheap_then_costly`, which passed, and checked that argument. What was promised is a sentence in the architecture: a session has only as much acknowledged input on its way as is exported in about 50 ms.
The guarantees give no such time, and no route is lost or wrong. The argument shows that no credit in bytes can keep that sentence and also keep the cluster busy, as the queue is at least a trip times the rise in cost.
It does not show that 913 ms is the least: a cap that followed the unloaded trip could do better on a near, small cluster. That was not built, as the 64 KiB that a session starts with already fail the test.
The cap is for each session, so peers that turn costly together add up. With real processes, others' withdrawals waited 9 s behind eight customers with 200 terms and long paths, and 16 s behind sixteen with 8,000 terms.

**A cap that follows the unloaded trip** was then built, and taken out again. A flood's trip might take only so many times the quickest that it had seen. The loads are of 1.2 million paths, by three nodes on four cores,
in three runs each and six without the cap:

| times the quickest trip | 1.25 | 2 | 4 | 8 | no cap |
| --- | --- | --- | --- | --- | --- |
| the queue in the model | 43 ms | 78 ms | 146 ms | not run | 913 ms |
| pacing's other tests | four fail | pass | pass | not run | pass |
| a load | 5.0 to 5.6 s | 3.7 to 5.8 s | 4.5 to 5.7 s | 2.9 to 4.7 s | 2.4 to 3.5 s |

So twice the trip passes every test of the model, and makes a real load take 1.7 times as long, with as much more processor time. The model's stage costs the same for each byte however little comes at once.
A real pass costs a packet for every session, and is cheap only if much has queued for it. Nor would that cap help where trips are long, or where the cost rises more than twentyfold.

**What is still open, in short.** A peer that turns from cheap routes to costly ones delays the others each time, by about a second. Peers that do so together add up: 16 s for sixteen.

**No other attempt is in sight.** What input costs is known only after its window has been promised, so the queue is at least one trip's input at the new cost. Both ways to make that input smaller were built, and slow every load.
The delay breaks none of the five promises.
