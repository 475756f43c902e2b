# What the exact export costs at the reference load

`kestrel` on a quiet 32-core VM, f675947c and bc4291df in turns, three runs each. All six passed, with no repeat and no needless withdrawal from the new program.
bc4291df also has the seam for families and the other changes of 0.2.0, so the export's own share is not known.

| | f675947c | bc4291df | target |
| --- | --- | --- | --- |
| `load`, median | 9.4 s | 12.4 s | 4 s |
| `withdraw`, median | 7.7 s | 11.6 s | 3.5 s |
| `announce`, median | 6.5 s | 10.4 s | 2.8 s |
| `join`, median | 2.4 s | 2.3 s | 2.5 s |
| `burst`, p99 of each run | 48, 55, 162* ms | 59, 59, 71 ms | 22 ms |
| `burst-wide`, p99 of each run | 37, 36, 187* ms | 88, 46, 66 ms | 22 ms |
| peak memory of a node, median | 336 MiB | 367 MiB | 400 MiB |

\* The VM waited long for its host's processors in that run.

In the three bulk phases the ranges do not overlap. The nodes sent as many bytes, and took 32%, 56% and 60% more processor time. [The profile](route-cost.md) came later.
The likely causes are those that one thread showed: [applying](loc-rib-views.md) is 1.5 to 1.9 times slower, and [a small change](exact-export.md) costs nearly twice as much with its proof.

## A join during a load, and stalled clients

The same machine and method, at 56be0e55. Every run that finished passed.

| `kestrel-midtable` | f675947c | 56be0e55 | target |
| --- | --- | --- | --- |
| `load` | 10.3, 7.7, 7.7 s | 11.6, 11.2 s | |
| `transfer-calm` | 11.0, 11.1, 11.0 s | 19.0, 20.4 s | |
| `transfer` | 12.9, 12.6, 11.9 s | 23.4, 22.3 s | |
| what the death costs | 1.9, 1.5, 1.0 s | **4.4**, 1.9 s | 3 s |
| `peel` | 6.1, 6.1, 6.0 s | 14.6, 18.5 s | |
| peak memory of a node | 341, 340, 355 MiB | **482, 478 MiB** | 400 MiB |

A third run of the new program met a disturbed host. Its `transfer` took 43.9 s, and a limit of 170 s ended it before its verdict.

`kestrel-slow` had one pair of runs, both on a disturbed host, so its times prove nothing. A node took 336 MiB at f675947c, and **439 MiB** at 56be0e55, against 333 before the clients stalled.
