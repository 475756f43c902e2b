# Distance and credit: one rule for far sites, spikes and sessions' ends

## The problem

With three sites 20 ms apart, a burst's p99 was 4.6 s and a load took 38 s, on idle processors. In one room, small changes waited 4 s when a full feed's session ended.
Both came of [pacing](urgent-before-bulk.md).

1. Credit began at 64 KiB whatever the distance. At 150 ms a trip that is 0.4 MB/s.
2. It counted bytes. 64 KiB are 16,000 withdrawals, or 700 UPDATEs of one prefix.
3. A marker was taken to stand for the work before it, which is up to a quarter less than the credit in use. Between sites a trip has less than a quarter to spare, so credit shrank with no queue at all.
4. A lull, which measured the trip without a queue, stopped all floods for four trips, and then allowed a queue of up to 200 ms.
5. A sweep had no lulls, so its credit collapsed, and after 8 s it released all the rest at once.
6. Our late ACK drew a tail loss probe, which Linux took for a repaired loss. The peer left slow start with `ssthresh:7`.

## What a study tried

At f675947c on four cores, with 3 nodes, 16 clients and 80,000 updates a second.

| change | burst's p99 | |
| --- | --- | --- |
| none | 3.0-3.2 s | |
| a trip may take nine round trips, not six | no gain | |
| first credit 832 KB | 471 ms, once | |
| both | 0.5-2.1 s | fails two of pacing's tests, and makes bug 80's first queue 13 times as long |
| both, and D-SACK | 0.45-0.62 s | |
| overlapping proposals and rounds | no gain | at 200 a second, 147-185 ms fell to 120 |

In one room, a queue of 200 ms made a flap a fifth faster and its bystanders' p99 204 ms. Sixty-four times the credit made that 3.9 s.

## What we do

- **Credit is a rate times a trip.** It starts at 64 KiB for each 50 ms of six round trips plus 50 ms. Sessions are told the distance before they send anything.
  It is the shortest round trip that the link has ever had. A link that grows longer later allows longer trips, but its floods must earn their credit.
- **Input is charged as if it were all prefixes, and parsing refunds 15/16 of the rest,** up to 160 bytes of each UPDATE. So no estimate of a peer's packing is needed, which a peer that churns
  and then withdraws its table would defeat twentyfold. A long import policy loses the refund.
- **A least rate replaces lulls.** Below 58,000 prefixes a second a flood may queue for 250 ms and not 50. That needs no message and no shared state.
- **A sweep's least credit doubles every second** after its first 8 s.
- **Markers are 12 ms apart at any distance,** and stand for all the credit in use.
- **Our TCP sends D-SACK** for a segment that came again while it waited for its commit.

## What failed

- **Gentler lulls,** called later and allowing three times the measured trip. On a starved machine a far load took 64 s. A lull times two trips of almost no routes, which took 90 to 190 ms,
  while a trip with any work took 200 to 350, so credit sank to 16 KiB. One measurement cannot describe a trip that jitters.
- **A refund of all attribute bytes.** UPDATEs of 4 KiB then filled a narrow link, and two stories of the simulator had ACKs late (I12).
- **A floor of 16,000 routes.** On 16 nodes in one room the withdrawal of 900,000 took 20 s, against 13 with a floor of 8,000. Trips of 150 to 200 ms are near the point where clients drop out of shared passes.
- **A distance that rose once longer round trips had lasted 2 s.** Overload does that too, and then multiplied all credit by up to 16: [bug 620](bugs/flow/bug-620-many-costly-floods.md).
- **A least rate of 80,000.** On a noisy host the cluster could do little more, so a withdrawal's bystanders had a p99 of 311 ms.
- **A least rate 3.4 times as high between sites** gained nothing in one run on that host.
- **A queue of 65 ms** gained 6 to 10% in loads and flaps, and made every trip a quarter longer.

The floor and the queue of 65 ms were single runs on 32 quiet cores, before the encoder was made cheaper. The trip was then proportional to the credit (44 KiB: 65 ms; 55: 82; 66: 92), and the rate the same.
So bulk in one room was bound by processors, and not by credit.

## Figures

Single runs on 32 cores, with phases of 4 to 7 s. The first two columns had no shared stream and no standby shards. The third had both, and postponed floods, but its host
withheld a fifth of the processor time, and the lab's relay fell behind. None is of the final constants.

| `kestrel-sites` | 6 nodes | 16 nodes | 16 nodes, noisy | at f675947c | must |
| --- | --- | --- | --- | --- | --- |
| `load` | 7.8 s | 21.3 s | 11.4 s | 38 s | 10 s |
| `trickle`, p99 | 119 ms | 120 ms | 112 ms | 184 ms | 120 ms |
| `burst`, p99 | 265 ms | 671 ms | 3.0 s | 4.6 s | 250 ms |
| `site-lost`, around the fault | 1.08 s | 1.12 s | 1.48 s | 5.6 s | 600 ms |

No session ended. On the noisy host, `kestrel-bystander` had a p99 of 83 ms in `reset`, 159 in `announce` and 311 in `withdraw`.

The roofline of a far change is 90 ms. A skewed burst is far from it because of holds: its hot prefixes change faster than a barrier crosses the sites,
so the busy peers' input is held half of the time, for 80 to 420 ms at once. No credit can mend that.
Holds lengthen with the barriers: on six nodes whose workers waited for a processor twice as long as they ran, the p99 was up to 4.2 s.

## The price

Lulls could tell a queue from a trip that is long anyway, and the least rate cannot. In pacing's model:

| | with lulls | now |
| --- | --- | --- |
| floods that together cannot have 58,000 prefixes a second each | a queue of 90 ms | 250 to 330 ms |
| trips of 55 to 150 ms with no queue, or eight round trips between sites | 60 to 94% of any rate | 58,000 prefixes a second for each flood |

The first row held only where an unloaded trip takes 2 ms. At the reference load it takes 20 or more, and a lull then allowed 160 to 250 ms.
