# The first thread in a VPN load

One thread of each node applies the log and exports. In `services` it was awake for 95% of `connect`, and that phase had [become slower](where-the-time-goes.md#on-a-calm-machine).
The targets are 12 s to connect, a p99 of 40 ms in the burst and of 100 ms in `mass-withdraw`, and 1.6 GiB a node.

The runs below are single ones on 32 borrowed vCPUs, with the phases `connect`, a burst of 5 s, `unicast` and `mass-withdraw`. A node logged once a second what it had encoded, and for how many peers
([the patch](../experiments/first-thread-trace.patch), which also has the switches). Their question was: why do peers leave the chain, and what bounds the thread once they do not?

## The regression

| | `connect`, s | between nodes, GB | a node, MiB | `mass-withdraw`, ms |
| --- | --- | --- | --- | --- |
| d59bd05d | 16.2 | 5.4 | 2,043 | 51 |
| 2ac45ee2 | 18.2 | 7.3 | 2,236 | 118 |

No peer left the chain. **A seventh of them never finished their first table** ([bug 2240](bugs/export/bug-2240-first-tables-lose-to-a-load.md)), as decider lanes had tripled the batches between two steps of export.
We had suspected milestones, the export debt, and the sorting of a step that may be cut. None of those shows in the trace. The counters of sent routes take about 5% of the session threads.

The burst's p99 was 156 ms in that run of d59bd05d, on a busier host, and 75 ms at 2ac45ee2. Earlier commits had 41 to 155 ms, so the baseline's 43 is no evidence of a change.

## What we changed

These builds lack link-time optimisation, unlike the two above. All have the dense maps, and the last four also [the route history](route-history.md).

| | `connect`, s | its processor s | between nodes, GB | a node, MiB |
| --- | --- | --- | --- | --- |
| batches of the old size | 18.3 | 285 | 6.2 | 1,628 |
| large batches; steps on four threads; passes 12 ms apart; 8 MiB of links in a pull | 18.3 | 256 | 6.7 | 2,016 |
| batches of the old size; steps on four threads; no stream | 14.5 | 241 | 4.4 | 1,689 |
| the same on one thread, while the host took 48 s | 21.1 | 331 | 4.6 | 1,583 |
| first tables keep pace; no stream in a load; cheaper applying | 13.1 | 195 | 4.3 | 1,732 |
| **and steps and tables on several threads** | 11.9, 11.5 | 195, 182 | 4.2 | 1,728, 1,735 |
| that with passes 8 ms apart, and no prefetch in the key index | 11.6 | 190 | 4.1 | 1,760 |
| that with batches of half the size | 12.2 | 207 | 4.3 | 1,716 |

- **First tables keep pace** (`export/demand.rs`). While the tables grow, backlogs get four times the work that the new routes have taken. They are now done within two seconds, while the table is small.
  Smaller batches do the same by accident, but half the size costs the sessions a fifth more processor time, as they get twice the offers.
- **No stream in a load** (`export/chain.rs`). PEs without RT-constrain had a stream, for which every route was encoded again and crossed to two standbys again: an eighth of the thread, and 1.7 GB.
  They now take the links. In churn those would be half as many slices more, so the stream returns after four seconds.
- **One step on four threads** (`export/spread.rs`), by ranges of buckets, and **one batch's tables side by side** (`loc_rib/apply.rs`). Both fork and join within one log index.
  Together they take the thread from 58 processor seconds to 44, and `connect` from 13.1 s to 11.9. We did not time them apart at this stage. A link takes 8 µs for each KiB and not 10 to 13, as the helpers' caches are cold.
  `kestrel --nodes 5` loads no faster: 3.4 and 2.8 s, against 2.9 and 2.8. In its flaps this thread is busy for less than half the time, and a pass has too few changes to be spread.
- **Dense maps** (`rib/dense_map.rs`). A sample of the heap showed 98 bytes for each VPN route of an Adj-RIB-In, whose entry has 44, and 127 in a shard, whose entry has 72. The tables were half empty.
  Entries now lie side by side, behind an index of offsets. With first tables that end, a node had about 1,850 MiB at rest before, and has 1,500. Unicast keeps its plain tables, which save a cache miss.
- **Cheaper applying.** A change that keeps its targets skips the page's index of them, and a new route's shard comes from the batch. That was not timed by itself.
  With all changes and the route history, a VPN route takes about 0.9 µs, against 1.0 with link-time optimisation before.
  The prefetches of changed rows and of the key index's vacancy gained nothing that single runs can show.

## The result

The whole of `services`, in turns on 32 quiet vCPUs, with link-time optimisation and seeds 7111 to 7113. The second pair's host made it wait for 50 and 18 s, and the others' for 8 s at most. All six kept every promise.
c03bcf7d also has the route history and other changes of that hour.

| | target | 2ac45ee2 | c03bcf7d |
| --- | --- | --- | --- |
| `connect`, s | 12 | 17.9, 20.4, 21.3 | 12.8, 14.3, 13.1 |
| its processor s | | 230, 263, 274 | 193, 222, 207 |
| its GB between nodes | | 8.9, 8.3, 8.8 | 4.6, 4.5, 4.7 |
| burst, p99, ms | 40 | 65, 149, 71 | 64, 87, 116 |
| `mass-withdraw`, p99, ms | 100 | 306, 191, 190 | 65, 188, 155 |
| a node, MiB | 1,638 | 2,282, 2,244, 2,263 | 1,752, 1,727, 1,732 |
| `relabel`, p99, ms | | 501, 481, 502 | 586, 477, 566 |

**The regression is gone, and no target is met.** The burst and `relabel` may have become a little slower, which three runs cannot tell.
`mass-withdraw` took 52 to 73 ms in four runs of the shorter scenario, which has no `relabel`, death of a PE or MAC moves before it. The difference [turned out to be the machine's](vpn-memory.md#mass-withdraw-depends-on-the-machine).

## What failed, and what is left

- **Huge pages** took a sixth off a small `connect`, but the lab's own time fell as much in that run. They cost 200 MiB of 820.
- **Full-size row arrays for new pages,** which would never be copied, took 60 to 110 MiB more.
- **Giving freed pages back at once** saves 210 MiB, and `connect` then took 16.8 s, on a busier host. Other options of the allocator changed nothing.
- **Memory misses its target by 90 MiB,** which we [wrongly](vpn-memory.md) took for the route history's. A payload has 20 bytes for the sake of EVPN, of which a VPNv4 route uses four. Eight would save some 300 MiB, but the segment and the gateway would have to move into the attributes.
- **Applying is still 55 to 65% of the thread in a load.** One table cannot be divided without dividing its store of decisions, so only the families are. The lab's PEs need 100 processor seconds on 13 threads, so under 8 s cannot be shown here.
- **The burst's p99 was 75 to 86 ms in the shorter scenario.** Passes 8 or 12 ms apart, tidying in slices of an eighth, and spreading links of 512 changes each left it as it was. The first thread is busy for three quarters of the time, and its longest step is mostly under 10 ms.
  With 100 PEs p99 is 23 ms, and withdrawals take only 5 to 8 ms longer than announcements. The patch has the lab list delays by kind, source and time. That should be run at full size next.
- The deciding thread still waits for the Loc-RIB's lock. In a load that only holds it to the pace of applying.

## A tester's runs

They found no fault. Nodes had six threads, and a trace showed that steps and batches were spread. For the small cases a scratch build lowered both thresholds.
`services` passed at a tenth and a fifth of its size, with deaths and hand-overs in mid-load, and so did three runs of `memberships_at_random.py` and six of the cases on the order of withdrawals.
`join` cut a step only in `memberships_at_random.py`, 44 times. A planted panic and loop in a VPN flood quarantined only their own routes.
[A VPN or EVPN flood](../testing/cases/vpn_flood_closes_its_source.py) closes only its source. Some 7% of route memory then stays taken, as at 2ac45ee2, which fits bug 1563.

`hand-over.toml` fails on busy cores with "the upgrade outlasted the churn", and breaks no promise then. Side by side, 2ac45ee2 and 6a3b4ac1 failed so on the same two seeds of six.
