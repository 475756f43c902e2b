# When to send: spacing, storms and short steps

All figures are from `kestrel`, or its phases with 5 s bursts, on a 32-vCPU AMD EPYC virtual machine
that ran all 16 nodes and all peers. Most are single runs, and equal runs differ by about a third in
p99 and a fifth in the other times, so only large differences count. The figures to quote are in
[docs/performance.md](../docs/performance.md).

## Sending at once, or after a short delay

A pass costs one packet for each session, an ACK back through a door, and a wake-up of the peer,
however few changes it carries. A profile of a burst showed no hot function: two thirds of a worker's
time was the kernel moving small packets. Workers were nearly always busy, so every one of the dozen
hops of an UPDATE queued behind that work.

| least time between passes, with 75 sessions | p50 | p99 |
| --- | --- | --- |
| none: send at once | 18.6 ms | 34 ms |
| 3 ms (four runs) | 13.5-14.4 ms | 24-36 ms |
| 6 ms (five runs) | 10.4-11.8 ms | 18-28 ms |
| 9 ms (a noisy host) | 13.0 ms | 24 ms |

Waiting longer made it *faster*. We keep 80 µs for each session. The first change after a quiet moment
is never delayed. It seemed too long for a node with many sessions, but it is not: with 300 sessions on each of
4 nodes, 35 µs gave a p99 of 119 ms and 80 µs gave 56.

Once [bundles](doors.md) had made ACKs cheap, we guessed that less would do. It did not. In four runs each, taking
turns on an otherwise idle machine, the even burst's p99 was 19.4-22.1 ms with 80 µs and 22.4-38.5 ms with 50, and the
skewed one's 16.6-25.4 and 18.4-23.6.

Delays elsewhere did nothing that we could tell from noise, so there are none:

| also tried | p50 | p99 |
| --- | --- | --- |
| 0.5 ms between a thread's steps (passes 3 ms apart) | 16.2 ms | 26 ms |
| I8's rounds every 20 ms instead of every 4 (passes 3 ms apart) | 11.6 ms | 24 ms |
| 1.5 ms between frames of the feed | 11.4 ms | 25 ms |
| 2 ms between proposals | 11.1 ms | 24 ms |
| the last two together | 10.9 ms | 23 ms |

What remains is the cost of packets. Sending them is over a third of a worker's time, and about half of the
packets are clients' ACKs that a door hands on. [Bundles](doors.md) have since made those cheap.

## Spacing that follows the load

This rule is gone: [it gained nothing once sessions asked for their output](threads.md#gates-on-output).

A fixed spacing suits one machine. With nodes and peers confined to 12 of the 32 vCPUs, the passes took the
time that input needed. How long a pass takes to commit shows that, as it waits for a standby's step and for our own.

| spacing, at least | p50 and p99 on 12 vCPUs | p99 on 32 |
| --- | --- | --- |
| 80 µs for each session | 138, 364 ms | 26, 28 ms |
| also 4 times the last commit | 103, 233 ms | 99 ms, on a noisy host |
| also 8 times | 79, 169 ms | |
| **also 6 times what the quickest of the last three took beyond 2 ms** | 61, 156 ms | 23, 41 ms |

Going by the last commit alone multiplies every hiccup of the host, hence the quickest of three. On 32 vCPUs
we cannot tell the last row from the first. The runs for the third row also lacked the node's TCP budget, which
made no difference to the fourth (155 ms). With every session signed, which is another way to run short of processors, p99
had been 3.8 s. With this and the node's TCP budget and bundles it was 180 ms, in one run each.

## Storms

This rule is gone too: [a flood now waits at its source](urgent-before-bulk.md).

The first version loaded 4 million paths in 5.9 s, and sent its peers 1,330 MB for a table that takes
556. Each of 2.2 million decisions was exported, though half were overturned a moment later, and in an
order that packs badly. Export now waits while decisions come faster than 200,000 a second, for a second
at most. The load took 3.3 s. The flap gained nothing (3.9 and 3.0 s before, 3.5 and 3.3 s after): its
passes had grown large by themselves. Waiting 0.3 or 2 s instead of 1 made no difference to the load.

The price was that an unrelated change waited with the storm, and then for its long pass. So this hold is gone, and a flood is
[paced at its source](urgent-before-bulk.md) instead.

## Short steps, because ACKs wait for them

On an overloaded machine a full feed came in at 0.6 MB/s, with our window wide open. `ss` on the peer
showed why. It ran BBR, with a least round trip under 1 ms and a real one of 200 ms, and so kept only
30 to 50 segments in flight. Our ACK waits for a step of the door's holder, of the owner, of a standby
and of the owner again. A step that sent two frames to each of 75 clients took up to 20 ms even on a
quiet machine, and the first steps of a big pass took 60. Worse, the throttled input fell below the
storm rate, so that export never paused and the steps stayed long.

Sessions with a backlog now take turns at 2 MiB a step, ACKs never wait for a turn, and a step encodes
one chunk of a big pass. The longest step of a join fell from 18 ms to 5. With tables flowing both ways,
`kestrel-midtable` went from 7.7 s to 6.9, and with a death in it from 11.2 s to 8.8 (that first pair is
from a noisier host). Those runs had 1 MiB a step. It cost the flap about 0.4 s against 3 MiB, hence 2.

We considered delaying all ACKs by some milliseconds, to teach BBR a truer least round trip. It would
also cap a peer at four segments for each such delay whenever BBR probes, so we did not try it.

## What did not help

- **A second thread for sending packets** (taken up later, [for signatures](signing.md)). The join took
  1.7-2.3 s against 1.95 without it, the flap 3.5 and 4.0 s against 3.3 and 3.2, and p99 was 28-50 ms. The
  host was noisy during these runs, but the machine has no idle cores to give such a thread either. It may
  be worth trying again where a node has a machine to itself.
- **jemalloc.** A twentieth of a worker's time goes to cache misses in mimalloc's free lists, but the total was the same with jemalloc.
- **Huge pages.** Load 3.2 s against 3.3, the same p99, and 55 MiB more on the fullest node.

## What is left

A flap is 0.9 s of input, in which the one node that owns the session is the limit, 0.3 s of planning, and
2 s of sending at nearly the speed of `limit`. The three do not overlap, and that is one reason why the flap
misses its goal of 1.2 times `limit`. The other is that the machine is full. A profile showed 59 s of workers'
time (20 in the kernel, about 14 planning and encoding, 5 in the Loc-RIB) and 48 s of the peers', which is 3.3 s of 32 vCPUs. Overlapping them costs packing, unless the source happens to send in the
order of the attributes that will replace its own.
