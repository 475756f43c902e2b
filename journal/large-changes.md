# Why a paced flap was slow, and what has made it faster

This is of a design that was measured at e0e26f4 and then [shelved](shelved-work.md). Its code is in `experiments/day-two-and-speed.patch`.

## The problem

With [pacing](urgent-before-bulk.md), `kestrel` on 16 nodes took nearly twice as long as 6876ea5 for a load and for a flap. We timed each marker at each node, and profiled
all threads. No thread was full: workers were busy for 55 to 65% of a flap. The flood was bound by its credit, because a marker waits for the slowest of
16 nodes, and two thirds of that wait were in export. Half of a worker's time went on what a pass costs however small it is.

## The steps

Unless a figure is said to be from a quiet machine, it is a single run on one that was also doing other work.

1. **Credit had a cliff.** Once a trip took over 50 ms for any reason, credit fell to its least, and that did not shorten the trip. With the nodes short of
   processors a load took 36 s and a flap 24. A producer now keeps credit for 8,192 routes, until its trips are four times too long. The price is that routes which are very costly
   can keep a queue of 200 ms, where they kept one of 50.
2. **A pass went out one chunk at a time,** and each chunk waited for a trip to the standbys. That allowed 2,048 routes a trip. A pass of up to 16,000 is now planned and encoded in one step.
   By itself this showed no gain, as the cliff hid it.
3. **Encoding** now deals once with a run of entries that have the same old and new decision, and copies attributes for an eBGP peer without parsing them. In
   `flap_bench` a route went from 150 to 77-127 ns for clients, from 137 to 75-128 for a filtered group and from 302 to 132-214 for a full one. The later figures
   are from builds with link-time optimisation and the earlier ones are not, so they overstate the gain. In the lab, with like builds, encoding a flap went from 16.4 s of processor time to 11.4.
   Remembering the last two decisions that were rendered gained nothing. Huge pages gained 10 to 20% in the benchmark, and stay off for their memory.
4. **A load decided each route twice,** since each table comes in its own order. New routes now wait while several tables come in, for 3 s at most.
   Peers are sent 835 MB and not 1,400, and nodes send each other 2,140 MB and not 4,400. Our first threshold for a flood, 256 paths a node and tick, missed the partial feeds, whose routes then kept
   every other source slow.
5. **Locations** are encoded for by camps.
6. **A peer's window follows its credit.** A peer may send a whole window at once, and a door forwards that with no bound. In the simulator that filled a link of
   30 Mbit/s for 170 to 280 ms, and a healthy node was taken out. The smaller window was not enough, and the door now has a bound of its own.
   The window's share for the round trip alone may allow that much, and halving the rest did not change it. The door needs a bound of its own.

## Figures

On a quiet machine with 32 vCPUs of an AMD EPYC, three runs each, taking turns. The second column has these steps, but not yet the log's overlapping rounds.

| `kestrel` | 6876ea5 | with these steps | processor time of the nodes |
| --- | --- | --- | --- |
| `load` | 3.0-4.7 s | 4.9 s | 47-75 s, and 67-71 |
| `join` | 1.7-2.1 s | 2.0-2.2 s | 30-33 s, and 33-36 |
| `withdraw` | 3.3-4.4 s | 4.7-7.1 s | 49-63 s, and 79-103 |
| `announce` | 3.4-3.8 s | 4.4-5.5 s | 50-54 s, and 74-87 |

These are single runs with those rounds too, on a slower machine with little else running.

| Kestrel's load, not aged | `withdraw` | `announce` | `reset` | `join` | `noisy` |
| --- | --- | --- | --- | --- | --- |
| bystanders' p99 | 80 ms | 90 ms | 93 ms | 121 ms | 83 ms |
| the disturbance lasted | 4.6 s | 5.0 s | 8.5 s | 2.6 s | 4.0 s, for 400,000 updates |

| a third of the table, aged by 5 s of churn (`kestrel-aged`) | time | bytes to peers |
| --- | --- | --- |
| withdrawn by attribute set; by address | 1.7 s; 2.2 s | 10.9 GB; 13.0 GB |
| announced by attribute set; by address | 1.7 s; 2.3 s | 7.0 GB; 13.5 GB |

The lab gives each UPDATE attributes of its own, so what is announced by address cannot be packed again.

## What is left

- Loads and flaps are still slower than at 6876ea5. A load is 2 s of input and then 2.8 s of deciding and export, which do not overlap.
  If the input outlasts the postponing, the two compete. One quiet tick ends it, though the sources may only be waiting for credit, and one load on a busy machine took 16 s.
  Letting a flood count for four ticks made that 6 s in one run, but kept a mere burst waiting too, and was taken back.
- A join is not paced, and its bystanders wait for over 100 ms.
- In a withdrawal, the flooding peer's own node was the slowest for four markers in five. It parses the flood and serves its share of clients as well.
  Of a worker's 4 s, sending frames took 0.8, sessions and their journals 0.8, encoding 0.55 to 1.3, and applying and links 0.45 each.
- A peer can earn a large credit with input that changes nothing, and then spend it on costly routes. Its window bounds that, and time does not.
