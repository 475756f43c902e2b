# What did the fixes of protocol 20 cost?

1a59e251 and f2db4c27 ran in turns, three times each, with seed 1 on one machine of 32 cores. All twelve runs kept every promise.
The host made the vCPUs wait for 240, 123 and 33 s in the old program's turns, and for 71, 72 and 22 s in the new one's. So the old program's first two runs are too slow.

| scenario | figure | 1a59e251 | f2db4c27 |
| --- | --- | --- | --- |
| `kestrel` | load, s | 6.49, 5.45, 5.73 | 5.71, 5.94, 5.56 |
| | join, s | 2.13, 1.87, 1.79 | 1.99, 1.96, 1.79 |
| | burst, p99 in ms | 150, 34, 34 | 32, 41, 33 |
| | withdraw, s | 7.88, 7.03, 6.08 | 6.32, 6.59, 6.12 |
| | announce, s | 6.59, 5.30, 4.97 | 6.71, 5.13, 4.94 |
| | the nodes' processor time, s | 686, 671, 688 | 685, 690, 681 |
| `services` | connect, s | 15.0, 15.9, 14.8 | 15.1, 14.3, 14.3 |
| | burst, p99 in ms | 110, 112, 87 | 87, 102, 82 |
| | pe-returns, p99 in ms | 389, 425, 401 | 802, 374, 392 |
| | mac-moves, p99 in ms | 157, 147, 160 | 166, 156, 180 |
| | the nodes' processor time, s | 461, 482, 480 | 479, 477, 485 |

Neither scenario shows a cost, but for a tenth in `mac-moves` and one slow `pe-returns`, which was not traced. `carrier` has no figure.
[Chunks ahead](chunks-ahead.md) has `kestrel-kill`, whose load was slower with that change alone.

A tester, on four busy cores and in few runs, found costly joins twice as fast, and a far peer's table beside 900 talking peers 30% slower.
It also left one lead, in both programs: while a node returned behind 20 Mbit/s during first tables, a few prompt clients heard no change for up to 36 s (45 s before).

## The full sizes

`make scale` passed in one run on a quiet machine, with the program of a856f117. Growth is over the baseline, in processor time, bytes to peers and bytes between nodes.

```text
part               result took_s probe_ms cpu_s peers_GB nodes_GB  growth_%     figures
kestrel            ok         76      634   554   107.58    9.720  +9/-0/+5     load 4.8s, join 1.3s, burst 23ms, burst-wide 21ms, withdraw 4.6s, announce 4.0s, 411MiB
kestrel-kill       ok         77      715   511    86.63    8.180  -5/-1/+4     burst 54ms fault, burst-leader 75ms fault, 405MiB
signed-sites       ok         92      692   897    91.46    4.309  -13/+2/+4    load 5.8s, join 7.4s, trickle 85ms, burst 109ms, site-lost 325ms fault, 695MiB
services           ok         42      678   415    29.98    6.104  +4/-0/-2     connect 11.6s, burst 40ms, mass-withdraw 205ms, 1609MiB
data-centre        ok         51      678   381    75.05    4.838  -3/+0/-2     connect 3.6s, churn 144ms, death 336ms fault, 566MiB
many-talkers       ok         28      677   210   186.39    2.695  -8/+0/+2     load 13.8s, 746MiB
rejoin-in-a-crowd  ok         88      678   603   112.23   14.880  +12/-0/+18   restart 9.9s settled, restart 67ms, 957MiB
services-slow      ok         37      677   270    21.15   10.103  +12/+0/-12   connect 27.4s, 2039MiB
```

`rejoin-in-a-crowd` grew most, and the deaths of `kestrel-kill` took 54 and 75 ms, against the baseline's 36 and 65. Neither was traced.

## What the fixes broke

Testers of the fixes found twelve faults within half an hour: bugs 3400 to 3405, 3410 to 3412, and 3420 to 3422. Nearly all came from a new rule that guessed, where the old program had done nothing.
All but 3404, which is a step of the upgrade, are mended, mostly by deleting the guess. That left a part of bugs 3113 and 3161 open. No tester has tried those second fixes.

Two more showed only when all tests ran together. Counting a list's walk as bulk work (bug 2840) starved the changes that overtake a first table. And the fuzzer found that bug 3043's fix gave ordinary VPN withdrawals a second reading.
