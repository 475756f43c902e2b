# The figures of release 0.2

[The performance page](../docs/performance.md) lists every run against its target. This entry says how the runs were taken, and what they show.

## Method

Each of three sittings had a fresh virtual machine of its own, with 32 vCPUs of an AMD EPYC and 128 GiB, on a host with other tenants.
One unrecorded run warmed it. Seeds were new, and every run is in [results.jsonl](figures-of-0.2.jsonl). None was repeated to replace a figure.

1. At fb308426: `kestrel` and `kestrel-kill` in turns with 0.1 and the first version, on three seeds, and first runs of the long scenarios.
2. At fb308426: the other first runs, `limit`, FRR and BIRD, and further runs on five nodes and with TCP-MD5.
3. At 9b32250d, which adds [more barriers between sites](far-bursts.md#at-full-size) and a [smaller share for stalled clients](bugs/memory/bug-742-stalled-clients-take-more-memory.md): three sites, and further runs of the others.

The short scenarios had been run before, at d8792863. Where the latest commit has fewer than three runs, the page also shows the earlier ones.
So a row's spread includes that between machines, and between commits. `kestrel` itself was not run again at 9b32250d.

The sections up to [the last five changes](#the-last-five-changes) describe those three sittings.

## In turns with 0.1 and the first version

These are our medians over theirs, so less than 1 is better. Losses are bold. Both ran under 0.1's lab, which takes more processor time than ours.

| | over 0.1 | over the first version |
| --- | --- | --- |
| 4M paths in | 0.54 | **1.42** |
| full table to all clients | 0.91 | **1.21** |
| skewed burst, p99 | 0.40 | 1.00 |
| even burst, p99 | 0.29 | **1.18** |
| 900,000 prefixes withdrawn | 0.73 | **1.53** |
| and announced again | 0.68 | **1.52** |
| a node's peak memory | **1.15** | 0.70 |
| p99 around a node's death | 0.18 | 0.18 |
| and the leader's | 0.28 | 0.24 |

0.2 beat 0.1 in every time on every seed, and needs more memory. The first version is still faster at all bulk work, and in an even burst.
The ratios of 0.1's bursts flatter us: two of its runs had 14 and 45 s of steal time, against our 1 s. On the seed where both were calm they are 0.65 and 0.76.

FRR took eleven times as long as we to load, and BIRD fifteen times. Neither had finished the join when its 150 s ended, and BIRD had 1,059 sessions down.

## Targets

A target is met only if every run met it.

| load | met | missed in some runs | missed in every run |
| --- | --- | --- | --- |
| reference | full table, packing, memory, two flaps, clients that send routes, and the same after faults | burst on 5 nodes | load, both bursts, withdrawing, announcing, cores of 5 nodes |
| a death | a node of 16 or of 5, the leader of 16 | the leader of 5, the busiest upstream's node, the only ingress node | during table transfers |
| three sites | | load, single changes | burst, loss of a site |
| TCP-MD5 | full table | skewed burst | even burst |
| small changes beside bulk | an upstream's reset, a join, a flood | announcing | withdrawing, an import policy change |
| maintenance, BFD, RPKI | upgrade, rollback, rolling restart, adding and removing a node, BFD, RPKI | | idle processor use |
| services | route targets, a PE's death, 5,000 PEs | memory | connecting, burst, urgent routes behind bulk, both deaths |
| scale | data centre, many policies | | `carrier`, which was cut off |

Stalled clients should delay nobody, and no number was set for that. They raised the others' p99 by a half or more in all three runs, so we count it as missed.

**More barriers between sites showed no gain here.** Before f527f505, one run had a burst's p99 of 521 ms, and 529 ms around the site's loss.
After it, three runs had 324, 854 and 1,055 ms, and 959, 643 and 1,055 ms, with 4 to 14 s of steal time. So all three were worse at the site's loss.
They had another machine and other seeds, and did not take turns, so this proves no loss either. The 133 to 199 ms of [the runs that chose the change](far-bursts.md#at-full-size) did not recur.

## Distance from the rooflines

| row | roofline | where it comes from | our median over it |
| --- | --- | --- | --- |
| either burst, 16 nodes | 11 ms | A model: a pass every 4 ms, 0.3 ms for each hop, 2.3 ms for the pass itself and 1.8 ms for the lab. A shorter period costs too many frames, at [21 to 29 µs each](shared-stream.md). | 2.3 |
| burst, 5 nodes | 12 ms on 7 cores | The same model with a pass every 6 ms. | 1.35, on 2.5 times the cores |
| the same when every client sends routes | 12 ms | The same. | 1.6 |
| withdrawing, announcing | 1.6 s, 1 s | Earlier runs of `limit`, which took 1.96 and 0.96 s this time. | 3.7, 4.5 |
| full table to all clients | 1.34 s | This time's one run of `limit`. | 1.7 |
| the same with TCP-MD5 | 5.3 s | [The kernel's cost for 18 million frames](signing.md#roofline). | 2.6 |
| three sites: single changes, burst | 90 ms | Four and a half round trips of 20 ms. | 1.2, 9.5 |
| BFD | 0.3 s | The detection time, 3 × 100 ms. | 2.2 |

`limit` delivers a burst in 3.1 ms, but replicates and decides nothing. The other rows have no roofline.
The flap is furthest from its own. [One routing thread on each node binds it](far-bursts.md#the-same-switches-in-one-room), and each change costs [seven times the estimate](route-cost.md#the-roofline).

## Runs with much steal time

Steal time is summed over the 32 vCPUs. These runs had 40 s or more.

| run | commit | seed | steal, s |
| --- | --- | --- | --- |
| `carrier` | fb308426 | 61001 | 709 |
| `kestrel-worst` | d8792863 | 52807 | 203 |
| `kestrel-bystander` | 9b32250d | 62002 | 149 |
| `kestrel --signed` | fb308426 | 61003 | 80 |
| `kestrel --nodes 5` | fb308426 | 61003 | 61 |
| `kestrel-kill` | fb308426 | 61002 | 54 |
| `kestrel` | f675947c | 61003 | 45 |
| `services` | d8792863 | 52802 | 42 |

`carrier` so lost 5% of its machine. The signed run with 80 s had a skewed p99 twenty times that of the other two. But the signed even burst also missed by far with 4 s, so the host does not explain that miss.
The only misses for the busiest upstream's node, and for bystanders of an announcement, came in runs of this table.

## What was not run

- `carrier` to its end. It was cut off after 420 s. The cold start took 186 s, and 50 s into a later phase, with 15 s of churn, the peers had still not sent all their input. No session was down.
  The record does not say which phase that was, nor what memory the nodes took.
- `blackout`, which has no time to measure, and `kestrel` on three nodes.
- A third run of `many-policies` and `services-kill`.
- A second run of `kestrel-flap`, `kestrel-talking`, `kestrel-grow`, `kestrel-rolling`, `eighty-feeds`, the idle cluster, `services-large`, `beyond` and `limit`.

## The last five changes

81c2bd7e took turns with the code of 7e6f84ba, before the protocol's number was raised, on seeds 71000 to 71002. All twelve runs kept the promises.
Of the five changes, only the larger steps for a fast NIC and the fix of bug 850 act in one room. [The second trace](far-bursts.md#a-second-trace) times the four for sites one by one.

| | before | after |
| --- | --- | --- |
| `kestrel`: load, s | 5.81, 4.24, 4.62 | 4.17, **4.51**, 4.14 |
| full table to all clients, s | 2.33, 2.20, 2.29 | 1.97, 1.80, 1.81 |
| skewed burst, p99, ms | 45, 22, 34 | 24, 21, 26 |
| even burst, p99, ms | 29, 25, 38 | 24, 24, 24 |
| withdraw, s | 6.34, 5.77, 6.30 | 5.25, 5.08, 5.26 |
| announce, s | 4.84, 4.64, 4.60 | 4.11, 3.96, 4.07 |
| peak memory, MiB | 390, 381, 385 | **403, 390, 397** |
| `kestrel-sites`: load, s | 11.6, 11.1, 9.9 | 10.5, 10.1, **10.1** |
| single changes, p99, ms | 111, 110, 108 | **113**, 108, **110** |
| burst, p99, ms | 376, 299, 1,398 | 231, 198, 260 |
| loss of a site, p99, ms | 918, 563, 614 | 790, 445, 507 |
| the vCPUs' wait for the host, s | 10, 5, 23 | 2, 2, 3 |

Losses are bold. The older program waited longer for the host in every turn, which may explain the gain in one room's bursts and load.
The gain in tables and flaps is outside the range of the runs at fb308426 too.

`kestrel-kill`, the signed load and the upgrade then ran at 7e6f84ba, on seeds 72001 to 72003, with no other program in turns. The upgrade now starts from 9fa34cec, and its runs had 39 to 163 s of steal time.
A node's death took 51 to 59 ms, against 41 to 46 at fb308426. [The pings before a suspension](bugs/health/bug-741-suspension-in-a-chain-of-cuts.md) may have cost that, although they add nothing in the simulator.

## Separate machines

Here each node of ff4447b3 had its own virtual machine with 8 vCPUs, and the lab ran [across machines](../docs/lab.md#across-machines) with `--signed --mtu 8950`.
The hosts were shared, and the network was a tunnel on the machines' own cores, so speeds vary twofold. *Link* is what kernel TCP carried from one node. Each figure is one run.

`apart-sites` is the reference load in three sites, 20 ms apart:

| nodes | clients | link, Gbit/s | load, s | burst p99, ms | around a node's loss | around a site's loss |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 120 | 3.2-4.5 | 8.1 | 118 | 261 | 412 |
| 3 | 300 | 3.9-4.8 | 8.0, 7.7, 7.3 | 874, 119, 143 | 570, 380, 461 | 309, 264, 400 |
| 6, on overloaded hosts | 300 | 1.5-4.2 | 20.4, 12.3 | 2,462, 1,793 | 1,674, 1,032 | 1,265, 795 |
| 6 | 1,200 | 3.2-4.5 | 8.2 | 2,374 | 1,719 | 1,365 |
| 12 | 1,200 | 2.4-4.2 | 11.0 | 1,360 | 875 | 579 |

With 1,200 clients neither processors nor links were full, and the cause of the delay is unknown. In `apart-policies`, each of 300 clients has its own export policy:

| nodes | sites | link, Gbit/s | table to all clients, s | burst p99, ms |
| --- | --- | --- | --- | --- |
| 3 | 3 | 2.7-4.8 | 15.8 | 1,345 |
| 6 | 3 | 3.2-4.5 | 7.4 | 259 |
| 12 | 3 | 2.4-4.2 | 4.2 | 370 |

On busy or overloaded hosts in one site, the table took 5 to 21 s, and p99 was 0.8 to 7.4 s.
All these runs kept every promise. [own-hardware](own-hardware.md) has the method.
