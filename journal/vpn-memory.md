# A VPN node's memory, and its burst

A node of `services` peaked at 1,735 MiB against a target of 1,638, and one of `carrier --clients 100 --policies 1` at 1.7 to 2.0 GiB against 1.5.
The burst's p99 was 56 to 59 ms against 40. [The last entry](first-thread.md) blamed the payload's length and the route history for the memory, and had not traced the burst.

The questions for 32 borrowed vCPUs were: which allocations are live at the peak, and which changes are the slow ones?
[The patch](../experiments/vpn-stage-trace.patch) samples the heap, times each thread's stages, and has the lab list delays by kind. Traced builds lack link-time optimisation.

## Two wrong guesses

- **The route history takes 10 MiB, not 100.** Its share is 128 MiB, but its bucket lets only 2 MiB of a load past the latest 8.
- **Freed pages were not waiting to be given back.** Giving them back at once had saved 210 MiB, but the heap's thread does that at every new peak anyway.
  The spare end of a growing list is resident if its block has been used before. Our lists grew by a quarter, and the allocator rounded each up by as much again.

## What we changed

| change | expected at full size, MiB |
| --- | --- |
| Lists of routes grow to the allocator's next size, four to a doubling (`rib/growth.rs`). | 95 |
| The lower half of a split page keeps all the room. It now fills just that. Before, it drew a new limit, and so in time grew to the highest. | 30 to 60 |
| An Adj-RIB-In keeps a one-label payload in 4 bytes and not 20. Longer ones have a map of their own (`adj_in/plain.rs`). | 65 |
| Then: a large list leaves room for the allocator's header, without which that adds 64 KiB. | up to 90 |
| Then: a shard's part of an Adj-RIB-In is made with its first route, and a map of under 768 bytes has no index. | 40 |

Those figures are computed, and only the two groups were measured. Each cell has every run of the whole of `services`, in MiB.

| | before | the first three | all five |
| --- | --- | --- | --- |
| the borrowed machine, where `connect` takes 14 to 21 s | 1,743; 1,789 traced | 1,610 traced | 1,562 |
| a calm machine, where it takes 12 to 14 s | 1,739, 1,745, 1,725, not in turn with these | 1,658, 1,705, 1,724, 1,700 | not run |
| one node with a quarter of the load, only `connect` | 802 traced | 709 traced; 687, 710 | 714, 709 |

**So the target is met on one machine, and has not been shown on the other.** The peak lies at the end of `connect`, about 170 MiB above the node at rest, and seems to rise with the load's speed.
On the single node the second group gained nothing. There a node took 635 MiB when blocks of over 600 KiB were given back at once, in a run that also took 40% more processor time, on drifting cores.
Doing that only while the process is at a new peak is the next thing to try.

The rule for split pages is for VPN rows only. With it, a test of slow peers got a pull of 1,296 bytes where it allows 1,100, as its unicast pages had other edges. Unicast rows would save about 5 MiB,
and their pages should not come to share a few limits, so they keep the old rule. That test's bound depends on the edges of pages.

| option | verdict |
| --- | --- |
| payloads of 8 bytes everywhere | Worth 200 MiB more. But a payload is copied freely, so long ones cannot be counted in a pool, and one that is never freed breaks P6. In the attributes, every encoder would need them. Not built. |
| a fourth format for VPNv4 | Its key would take 16 bytes and not 32. A VPN route may have six labels, so its payload would stay. Not built. |
| rows in blocks of one size | No spare room and no copying, but one more dependent load for each row. Not built. |
| closing the holes that a split leaves | About 70 MiB, for half as many updates of the key index again, on the thread that bounds a load. Not built. |
| huge pages | On one node with a quarter of the load: 11.5 processor seconds for `connect` and 745 MiB without, 12.4 and 842 with, and 10.2 and 903 if purging never splits one. The burst took 5 to 8% less. Single runs. |

## What is left

Live MiB of one node at its peak, after the first three changes. The sample's step is 1 MiB.

| | `services` | `carrier --clients 100 --policies 1` |
| --- | --- | --- |
| Loc-RIB: rows, their index and undo logs | 615 | 120 |
| its decisions | 31 | 222 |
| shards: entries, paths and path ids | 220 | 212 |
| their attribute sets | 24 | 308 |
| Adj-RIBs-In: maps | 222 | 284 |
| their attribute sets | 4 | 217 |
| chunks, ours and other nodes' | 100 | 90 |
| route history | 9 | 5 |
| all | 1,353 | 1,528 |
| resident | 1,581 | 2,062 |

**`carrier` misses its 1.5 GiB, and nothing here helps it.** Its six nodes had 1,348 to 1,528 MiB live, and 1,740 to 2,062 resident. So even an allocator that only rounded sizes would be at the limit.
The rest lies inside partly used pages. At 40% of the size, in four runs side by side, a node took 871 MiB, 850 with pages given back at once, 854 with only large blocks given back at once,
and 882 with the allocator's threads keeping fewer pages. Giving pages back cost 9% more processor time. Which sizes of block are left half empty was not measured.

The target needs smaller formats. A node keeps a path's attributes up to three times: as received, as imported, and inside every ranked decision that has the path.
Decisions that named their paths by number would save most of the third, and imported sets that were a difference from the received ones most of the second.

## The burst

Two traced runs of one seed, whose host took 42 and 23 s. A node's first thread was busy for 90 to 95% of the burst: 53% exporting, 24% applying and 11% tidying.

| ms, p50 and p99 | before | with the first three changes, and the first three below |
| --- | --- | --- |
| announcements | 58, 192 | 38, 111 |
| withdrawals, which are 18% of all | 107, 249 | 70, 165 |

**Withdrawals decide the p99,** as each waits for the running barrier to end and then for its own. PEs with a filter get a change 10 ms later than those on a stream. The families do not differ.

| change | result |
| --- | --- |
| A filter has a bit for the hash of each target, and skims a link's targets with those (`target_filter.rs`). | Kept. Merging both lists had 7% of the first thread's samples. Its new share was not measured. |
| A slice is counted with one binary search and not three (`export/chunk_index.rs`). | Kept. That had 2.2% of the nodes' samples. Its new share was not measured either. |
| While the Loc-RIB is being written, the deciding thread [imports and answers barriers](../experiments/deciding-beside-the-lock.patch), and does not wait. | Its waits in importing fell from 145 ms a second to 20. But on the calm machine p99 was 64 and 66 ms with it, and 66 and 54 without. Taken out again. |
| [Tidying in slices that only keep pace](../experiments/short-tidying-slices.patch) with applying. | 64 and 53 ms with it, and 56 and 49 without. Never merged. |

**Neither the burst nor `connect` has become faster.** In those eight calm runs the burst had 49 to 66 ms, and `connect` took 12.0 to 13.7 s. The table's gain is mostly the host's.

In `connect` the nodes take 200 processor seconds and the lab's PEs 125, so 32 cores cannot show less than 10.2 s. In the burst the nodes take 140, which is 175 µs for a change, and the PEs 64.
Sessions have nearly half of the nodes' time, and no function of ours has over 2.2%. The first thread takes 8 µs for a change, much of it at prefetches and first reads, which suggests walks of the page tables.
It also encodes each announcement's confirmation, which mostly makes no message. A p99 of 40 ms needs barriers that overlap, or offers that take a stream's shorter way.

## `mass-withdraw` depends on the machine

We had thought that the phases before it made it slow. But the shorter scenario had run on the borrowed machine, and the whole one on the calm machine.
The whole one has now had 55, 60, 60 and 83 ms on the first, and 131, 212, 215 and 226 ms on the second. The last three are worse than the 138 to 193 of earlier runs, and we ran no baseline beside them.

In a trace on the borrowed machine, the slow changes came 0.9 to 1.0 s into the phase. About one PE in twenty then waited for up to 134 ms, whether it took unicast or not, and no thread had a step of over 20 ms.
That is about one link's share of the sessions, so their offers may wait behind the flood's chunks on the way to one standby. This is a guess. It needs a trace on the calm machine.

## The counters and the history

All of them together may take 5% of a burst's processor time. In the burst of `services` at full size, before these changes and with link-time optimisation, 49,182 samples of the nodes had:

| | % |
| --- | --- |
| counting what is sent | 2.5 |
| counting what is received | 0.2 |
| the route history, by name | 0.2 |
| the whole function into which the rest of the history is inlined, and which mostly applies changes | 1.4 |

**So they take 2.9 to 4.3%,** besides calls that copy bytes or allocate, which samples without stacks cannot assign. In `connect` the first three had 2.0%.
[The reference load](route-history.md#cost) had 1.8 to 2.6% with 40 clients, and was not measured at full size. The history's 15% of applying in a unicast flood is unchanged.

## The first profiler stopped the nodes

It resolved symbols every six seconds, under a lock that each sampled allocation also needs. All five nodes then stood still for seconds, and that run lost 11 sessions as they opened. It now resolves them once, after the peak.
