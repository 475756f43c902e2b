# What a burst waits for

## Holds

A route that changes during three [withdraw barriers](one-quiet-barrier.md) in a row had its peers' input held. The skewed burst has about 400 hot UPDATEs, of which some count 60 times a second.
Between sites a barrier takes over 20 ms, so such a route disturbs three of four. Some route was always starved, and the busiest peers were [held half of the time](distance-and-credit.md#figures).

| option | why not, or why |
| --- | --- |
| Hold only when export says that a peer waits | A source waits whenever its own path wins again. On paper that still starves 25 routes a second. |
| Always wait for more barriers | A lone flapper would keep a withdrawn route alive for longer, when a hold costs nobody else anything. |
| Wait longer the more routes are decided | Built first. A flapper with 200 prefixes then put its own hold off (`a_flapper_puts_no_report_off_for_long`). |
| **Wait longer the more routes change that had rested** | Those are what a hold would delay. Each 150 a second add a barrier, up to 30 or about a second. |

The price: in a burst, a route that never rests keeps a hidden withdrawal back for up to 30 barriers more. `input_holds_total` counts the holds, and so does `stories/bursts.rs`.

**Its gain in latency is not established.** In the one pair of runs of `kestrel-sites` with all clients, p50 and p99 were 199 and 900 ms with it, and 322 and 1,270 without. That host withheld three processors.
Three pairs on a starved machine took seconds either way.

## Barriers that queue

`a_flood_of_input_holds_up_no_ack_of_its_own_slot` began to fail in one timing. Its bystander changes one route as fast as it gets ACKs.
Behind the flood a barrier took up to 90 ms, the route missed three, and the bystander got an ACK pause. That lasted two barriers, or 164 ms, and the commit came on top.

The first guesses were the new bounds on receive windows, the token bucket, and chunks that go ahead. But the input was held by the pause, under rules that 0.3.0 has too.
Pauses came in the timings that passed as well, and were only shorter. Which change moved the timing, and whether one made barriers slower, was not traced.

A pause costs as much more as barriers are longer, and only the churn of other routes earned tries. Now each 8 ms by which a recent barrier has outlasted the round trip earns one too, up to the same second in all.

| | before | after |
| --- | --- | --- |
| ACK pauses in the story's own timings | 8 in 4 runs | 0 in 12 |
| runs with an ACK later than 200 ms, of 120 | 2 | 0 |

**The cost.** While barriers queue, a route that never rests is confirmed or withdrawn up to about a second later, as in a burst. Its peer still gets a pause in the end, which is as long as before.

## Figures

All are on 32 vCPUs with fresh seeds, and are single runs unless a range is given. Only `kestrel-talking` had the whole table and a quiet host, with bursts of 3 s and one death.
The others had 60,000 prefixes and bursts of 2 s at ab049bc2 with the first patience, and their host withheld one or two processors on average.

| | p99 | nodes' cores | must | roofline |
| --- | --- | --- | --- | --- |
| `kestrel-talking`: `burst`; after faults | 17.3; 19.1 ms | 17.2; 17.4 | 20 ms; 1.25 times | 12 ms |
| 5 nodes; without patience | 18.5; 18.6 ms | 17.2; 17.1 | 16 ms on 12 | 12 ms on 7 |
| 16 nodes; without patience | 34-89; 33-63 ms | 17-20 | 22 ms | 11 ms on 15 |
| signed, skewed; without patience | 995; 984 ms | 20 | 100 ms | see below |
| signed, even | 1,102 ms | 19 | 100 ms | see below |

**So patience gains nothing in one room,** and only the first row meets its must. We had guessed that holds made the skewed burst's tail there too.
Withdrawals are 0.3 to 0.6% of the samples, so their barrier cannot set the p99 either.

## Cores against latency

A frame takes about 25 µs with the lab's bridge and the peer's TCP. On 5 nodes passes are 4.2 ms apart, so frames alone take 7 cores.

| tried, and not taken | 5 nodes | 16 nodes |
| --- | --- | --- |
| as it is | 18.5 ms on 17.2 | 34, 89 ms |
| passes 1.4 or 1.5 times as far apart | 20.0 on 15.0 | 23 ms on 17.3 |
| barriers 2 or 3 times as far apart | 19.5 on 17.2 | 37, 104 |
| a worker's turns at least 0.3; 0.6 ms apart | 18.8 on 15.7; 22.1 on 15.3 | 24, 67 at 0.6 ms |
| all three, with 0.4 ms | 20.4 on 11.8 | |
| scheduler slices of 0.3 ms for workers | 30.7 on 15.7 | 26, 92 |
| rounds 3.5 ms apart, proposals 2 | | 35, 76 |
| unsigned passes on the sender threads | | 92, 68 |

Five nodes can have their 12 cores for 2 ms more, and nothing tried gave both. The runs on 16 nodes differ more from each other than by their settings.
Longer intervals may help there, as that machine is short of processors, but one run does not show it. [The switches](../experiments/burst-switches.patch) change between phases of one run.

## Signed

An even burst is 1.43 MB/s for each client, or 1.14 million frames a second. At [their cost](signing.md#roofline) that is 2.7 cores of ours and 8.1 of the lab's, which the sending threads run.
The peers' processes take 5 more. Beside its frames, a plain burst takes the 16 nodes about 15. That makes 31 of 32 vCPUs, so any loss of processor time builds a queue.
The lab's 13 are the kernel's check of every signature, its bridge and its TCP, and the reading. The must is therefore not ruled out, but needs the nodes' 15 cut. Nothing here has done that.

| a profile of both bursts, on 8 nodes with 600 clients and a busy machine | % |
| --- | --- |
| the nodes' own: workers; signing and sending; control; forwarding | 37; 12; 7; 5 |
| the lab's, charged to the nodes: MD5; bridge, IP and TCP | 11; 14 |
| the peers' processes | 13 |

No function of ours has over 1.5%. With barriers 3 or 4 times as far apart and turns 1 or 2 ms apart, the p99 was 660 to 730 ms.

## Sites

A lone update still takes [up to 4½ round trips](round-trips.md#what-was-taken-up-again), and `burst` has no figure at full size from a quiet host since patience.
