# Speed as deployed

What do the changes between f675947c (the release) and 70715502 gain, all together? [The latest figures](#with-floods-merged-in-rounds) are at the end.

## Method

One otherwise idle virtual machine (32 vCPUs, AMD EPYC, 128 GiB) ran all nodes and peers. Both commits
were built with `make build`, and took turns, the release first, with no warm-up:

    stratus-lab run scenarios/kestrel.toml --seed SEED --json report.json
    stratus-lab run scenarios/kestrel-kill.toml --nodes 5 --seed SEED --json report.json

The seeds, 48311 to 48313, were fresh. In each pair of about 170 s, the processors together waited for
their host for 5 to 6 s under the release, and 2 to 3 s under 70715502.

**Each commit was driven by its own lab**, as the release fails the newer lab's check for needless
withdrawals (in `smoke`). The newer lab takes less processor time (80063ac5) on the same cores, so
some of a gain may be the lab's. That share was not measured.

Time ran out in the third turn. The release's third `kestrel-kill` was cut off in its last phase, and
70715502 had no third run. Every run that ended kept every promise, and all are below, in the order of
their seeds. Two runs show a direction, and not the spread.

## `kestrel`, 16 nodes

| | f675947c | 70715502 | target |
| --- | --- | --- | --- |
| `load`, s | 8.76, 8.71, 8.26 | 6.26, 6.25 | 4 |
| `join`, s | 2.21, 2.37, 2.32 | 2.13, 2.14 | 2.5 |
| `burst`, p99 ms | 53.6, 56.9, 52.6 | 25.9, 27.3 | 22 |
| `burst`, busy cores | 20.4, 20.5, 20.4 | 19.6, 19.7 | |
| `burst-wide`, p99 ms | 47.0, 36.8, 34.0 | 23.9, 23.7 | 22 |
| `withdraw`, s | 7.58, 7.70, 7.31 | 6.39, 6.48 | 3.5 |
| `announce`, s | 6.41, 6.41, 6.29 | 5.33, 5.30 | 2.8 |
| a node's peak memory, MiB | 338, 343, 342 | 420, 422 | 400, or 500 with warm deciders |

## `kestrel-kill --nodes 5`

"Around the death" is the report's `fault_p99_ms`.

| | f675947c | 70715502 | target |
| --- | --- | --- | --- |
| `load`, s | 6.26, 6.36 | 4.94, 4.67 | |
| `join`, s | 1.82, 1.94 | 2.09, 2.16 | 2.5 |
| `burst`, p99 ms around the death | 496, 550 | 77, 101 | 100 |
| `burst`, p99 ms of the whole phase | 477, 540 | 220, 274 | |
| `burst`, longest delay, ms | 701, 701 | 657, 773 | |
| `burst-leader`, p99 ms around the death | 480, 442 | 64, 192 | 100 |
| `burst-leader`, p99 ms of the whole phase | 426, 396 | 29, 68 | |
| `burst-leader`, longest delay, ms | 594, 586 | 110, 267 | |
| `peel`, s | 4.56, 4.88 | 6.74, 7.12 | |
| a node's peak memory, MiB | 457, 458 | 652, 660 | |

## What it says

- A burst's p99 has halved, and bulk work on 16 nodes takes 15 to 28% less time. Neither is at its target.
- Two deaths of four met their target.
- In the `burst` with a death, the whole phase's p99 is nearly three times that around the death. So
  the longest delays fall outside that window. Their cause was not looked for.
- Worse than before: memory (by 23% on 16 nodes, 43% on 5), and on 5 nodes `peel` (47%) and `join` (13%).

## Without the merging of floods

70715502 still [merged floods](merging-floods.md), which was then taken out. **So its gains in bulk work did not hold:** bc515307 loads in 8.2 to 9.6 s, as the release does.
These are single runs of bc515307, by the same method. Every run that ended kept every promise.

| scenario | | measured | target |
| --- | --- | --- | --- |
| `kestrel-sites` | p99 of `burst`, `trickle`, `site-lost`; `load` | 465, 107, 1,138 ms; 17.8 s | 250, 120, 600 ms; 10 s |
| `kestrel --signed`, on a noisy host | p99 of both bursts; `join` | 175, 2,212 ms; 13 s | 100 ms; 15 s |
| `kestrel-bystander` | p99; three phases of six meet it | 66 to 137 ms | 100 ms |
| `kestrel --nodes 5` | `burst` | 16.5 ms on 16.6 cores | 16 ms on 12 |
| `kestrel-kill` | p99 around a death, and the leader's | 36, 192 ms | 100 ms |
| `kestrel-worst` | the same for the source and the door | 228, 264 ms | 150 ms |
| `kestrel-midtable` | what a death costs | 7 s | 3 s |
| `kestrel-flap` | `back-to-back` | 25.7 s | 12 s |
| `next-hop-large` | `bfd` | 0.59 s | 1 s |

`kestrel-talking` was cut off after 130 s in `reconnect`, and may have been stuck.

## With floods merged in rounds

[Floods are merged](merging-floods.md) again in 82ef35f0, which took turns with the release by the method above, each under its own lab.
The seeds, 73921 to 73923, were fresh. All twelve runs kept every promise and lost no session. They are in the order of their seeds.

**The host was busy in three of the six pairs.** `vcpu_wait_s` is how long the processors together waited for it, over a pair
of about 175 s, so it does not tell which phase was hit. Only the second turn was quiet for both commits.

| | f675947c | 82ef35f0 | target |
| --- | --- | --- | --- |
| `vcpu_wait_s` | 18, 9, **179** | **140**, 3, **116** | |
| **`kestrel`, 16 nodes** | | | |
| `load`, s | 9.30, 9.19, 9.02 | 4.13, 4.26, 4.80 | 4 |
| `load`, the nodes' processor time, s | 152, 158, 150 | 60, 52, 69 | |
| `join`, s | 2.38, 2.64, 2.32 | 2.17, 2.16, 2.42 | 2.5 |
| `burst`, p99 ms | 54.6, 74.2, 137.5 | 35.3, 26.2, 104.1 | 22 |
| `burst`, busy cores | 20.0, 19.6, 18.0 | 19.4, 19.7, 17.3 | |
| `burst-wide`, p99 ms | 77.6, 78.8, 197.2 | 880.1, 25.0, 108.0 | 22 |
| `withdraw`, s | 8.20, 7.56, 9.57 | 6.04, 5.84, 6.71 | 3.5 |
| `announce`, s | 6.89, 6.26, 8.42 | 4.54, 4.47, 5.26 | 2.8 |
| a node's peak memory, MiB | 344, 343, 338 | 397, 403, 388 | 400, or 500 with warm deciders |
| **`kestrel-kill --nodes 5`** | | | |
| `load`, s | 6.84, 5.76, 7.11 | 3.26, 3.22, 3.16 | |
| `join`, s | 2.09, 1.98, 2.10 | 2.42, 2.05, 2.03 | 2.5 |
| `burst`, p99 ms around the death | 477, 505, 584 | 96, 85, 101 | 100 |
| `burst`, p99 ms of the whole phase | 474, 448, 546 | 209, 186, 79 | |
| `burst`, longest delay, ms | 701, 626, 699 | 498, 500, 162 | |
| `burst-leader`, p99 ms around the death | 381, 393, 485 | 74, 56, 66 | 100 |
| `burst-leader`, p99 ms of the whole phase | 330, 356, 435 | 31, 23, 25 | |
| `burst-leader`, longest delay, ms | 491, 478, 566 | 140, 79, 259 | |
| `peel`, s | 4.69, 4.55, 5.82 | 6.33, 5.93, 6.01 | |
| a node's peak memory, MiB | 467, 472, 466 | 597, 616, 607 | |

- A load takes half the time. It still misses its target in every run, as do both bursts, `withdraw` and `announce`.
- Five deaths of six met their target, and the sixth missed it by 1 ms.
- One `burst-wide` had a p99 of 880 ms, far more than the release had on a busier host. The host may be the cause, but that was not shown.
- In two runs of three, one of them quiet, the whole `burst` with a death had twice the p99 of the second around that death.
- Worse than the release, by medians: memory (16% on 16 nodes, 30% on 5), and `peel` on 5 nodes (28%).

### The other scenarios

These are single runs of a407dad2, whose product code is that of 82ef35f0, on a machine of the same kind and with nothing to take turns with.
All ten kept every promise, with no lost session, repeat or needless withdrawal. Scenarios with one seed ran back to back, and share their `vcpu_wait_s`.
Misses are bold.

| scenario | seed | `vcpu_wait_s` | peak MiB | | measured | target |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel-upgrade` | 86451 | 24 | 355 | longest pause in `upgrade`, `back` | 0.23, 0.21 s | 1 s |
| | | | | their p99 | 65, 41 ms | |
| `kestrel-worst` | 86451 | 24 | 359 | p99 around the death in `burst-source`, `burst-door` | 106, 75 ms | 150 ms |
| | | | | p99 of those whole phases | 359, 38 ms | |
| `kestrel-midtable` | 86452 | 4 | **562** | what a death costs (25.46 less 18.24 s) | **7.2 s** | 3 s |
| `kestrel-sites` | 86452 | 4 | 448 | p99 of `burst`, `trickle` | **888**, 108 ms | 250, 120 ms |
| | | | | `site-lost`: p99 around the death; of the whole phase | **746**; 945 ms | 600 ms; none |
| | | | | `load` | **11.2 s** | 10 s |
| `kestrel --signed` | 86453 | 2 | 398 | p99 of `burst`, `burst-wide` | 90, **623 ms** | 100 ms |
| | | | | `join` | 12.4 s | 15 s |
| | | | | `withdraw`, `announce` | 16.6, 12.0 s | |
| `kestrel-flap` | 86453 | 2 | 386 | `back-to-back` | 6.6 s | 12 s |
| `kestrel-bystander` | 86454 | 5 | **596** | bystanders' p99 in `withdraw`, `announce`, `reset` | **101**, 66, 75 ms | 100 ms |
| | | | | in `join`, `reimport`, `noisy` | **104**, **127**, 75 ms | 100 ms |
| `kestrel-kill` | 86455 | 2 | 397 | p99 around a death, and the leader's | 60, 80 ms | 100 ms |
| `rpki` | 86455 | 2 | 433 | p99 of `one-roa`; bystanders' in `swing` | 33; 28 ms | 200; 100 ms |
| | | | | bystanders' p99 in `writer-dies`, `writer-pauses` | 74, 274 ms | |
| `kestrel-grow` | 86456 | 4 | 389 | p99 of `grow`, `shrink` | 52, 86 ms | 100 ms |

- Three sites' `burst` is worse than in bc515307's single run (465 ms), although the host was quiet and the lab's relays kept up. The cause was not looked for.
  a65dffbf has since changed how a link's credit follows its round trip, and was not timed.
- `kestrel-upgrade` had the same program in both clusters, so it did not cross protocols.
- Unsigned and in one site, `load` took 4.1 to 5.6 s. A plain `join` took 2.1 to 2.6 s, and missed its 2.5 s in `kestrel-upgrade` and `kestrel-worst`.
  It took 2.9 s in three sites, and 4.6 s from `kestrel-bystander`'s aged table.
- There was no time for `many-policies`, `services` and `kestrel --nodes 5`.
