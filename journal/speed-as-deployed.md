# Speed as deployed

What do the changes between f675947c (the release) and 70715502 gain, all together?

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
