# What the fixes since 0.2.0 cost

`kestrel` and `kestrel-kill` ran on 32 cores of an AMD EPYC, alternately at 2595a5b0 and 28b4749f, with seed 1 and no warm-up. Every run kept the promises.
The processors waited for the host for 28, 3 and 25 s in the older commit's turns, and for 9, 35 and 21 s in the newer's.

| three runs | 0.2.0 | after |
| --- | --- | --- |
| load, s | 5.13, 4.57, 4.80 | 4.80, 5.37, 5.37 |
| join, s | 1.89, 2.09, 1.77 | 1.81, 1.84, 1.88 |
| p99 of a skewed burst, ms | 53.9, 23.7, 30.3 | 26.6, 30.3, 27.3 |
| p99 of an even burst, ms | 23.7, 23.0, 26.1 | 28.1, 24.7, 27.7 |
| withdraw, s | 5.10, 5.08, 5.25 | 5.76, 6.25, 5.79 |
| its processor seconds | 76, 74, 76 | 89, 98, 91 |
| announce, s | 4.14, 4.00, 4.02 | 4.80, 4.86, 4.68 |
| its processor seconds | 56, 58, 57 | 76, 78, 75 |
| peak memory of a node, MiB | 388, 400, 392 | 393, 394, 395 |
| p99 around a node's death, ms | 34.5, 35.7, 45.0 | 40.0, 43.0, 42.2 |
| p99 around the leader's death, ms | 81.0, 81.6, 67.5 | 51.4, 78.7, 72.1 |
| longest pause at a node's death, ms | 73, 75, 253 | 78, 90, 88 |
| the same at the leader's | 216, 219, 216 | 215, 220, 211 |

So a flap's withdrawal takes 14% longer, and its return 20%. The load and the even burst may be slower too, but their ranges overlap.
No commit was timed alone. [Most of it](cost-of-protocol-16.md) came with protocol 16, probably from the remembered homes of bug 903. VPN routes were not timed.
