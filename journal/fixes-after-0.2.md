# The first fixes after 0.2.0

[The index](bugs.md) has each bug from 900 on. This page has what they share.

## What they cost

`stratus-lab run scenarios/kestrel.toml --seed 1101`, with 2595a5b0 and 6a4c1412 in turns on 32 quiet vCPUs. All six runs kept every promise.
The first run of 2595a5b0 waited 47 s for its host's processors, and the others 3 to 11 s, so distrust its figures.

| | 2595a5b0 | 6a4c1412 |
| --- | --- | --- |
| load, s | 6.44, 5.59, 4.93 | 4.77, 4.79, 4.39 |
| join, s | 2.43, 2.09, 1.98 | 1.91, 1.94, 2.01 |
| burst, p99 in ms | 65.0, 29.3, 30.3 | 28.3, 26.0, 27.4 |
| withdraw, s | 7.60, 5.74, 5.88 | 5.54, 5.45, 5.87 |
| announce, s | 5.25, 4.26, 4.61 | 4.79, 4.44, 4.96 |
| announce, processor seconds | 74.5, 59.6, 61.1 | 69.7, 64.2, 70.2 |
| a node's peak memory, MiB | 395, 407, 406 | 404, 406, 411 |

The second announcement may take a tenth more processor time. Nothing else shows a cost. A node's death, slow clients and the VPN load were not timed.

## What the testers of the fixes found

Each group of fixes went to a tester who had not written it. Every one of them found regressions, which have the numbers from 1140 on, although each fix had passed its own case and tests.

Many came from a guess about what cannot be seen: that a router with a one-way link is dead, that a feed which shrinks is leaving, that two silent peers were cut off together.
Others changed what is on the wire for a route that peers already hold, which a hand-over from 0.2.0 then got wrong.
Where no small correction was plain, the fix was undone, its bug was opened again, and the patch is in [the experiments](../experiments/README.md).
