# What the fixes cost, with protocol 18

The method is that of [protocol 17](cost-of-protocol-17.md), at 2595a5b0 and 4b9042f1. Every run kept the promises.
The host was busier: the processors waited for it for 51, 11 and 39 s in the older commit's turns, and for 58, 22 and 110 s in the newer's. So only the second turn is a fair pair.

| three runs | 0.2.0 | after |
| --- | --- | --- |
| load, s | 6.32, 4.54, 4.52 | 5.18, 4.72, 4.90 |
| join, s | 1.83, 1.78, 1.96 | 1.81, 1.82, 1.83 |
| p99 of a skewed burst, ms | 72.3, 23.8, 26.4 | 49.8, 33.2, 36.0 |
| p99 of an even burst, ms | 31.1, 30.4, 24.1 | 51.3, 27.7, 39.8 |
| withdraw, s | 5.48, 5.10, 5.29 | 6.08, 5.60, 6.85 |
| its processor seconds | 77, 75, 77 | 96, 88, 101 |
| announce, s | 4.19, 3.94, 4.08 | 4.84, 4.78, 4.80 |
| its processor seconds | 60, 57, 60 | 78, 75, 76 |
| peak memory of a node, MiB | 388, 395, 392 | 393, 403, 389 |
| p99 around a node's death, ms | 50.0, 38.8, 52.3 | 50.3, 45.5, 48.6 |
| p99 around the leader's death, ms | 72.9, 67.6, 61.0 | 73.0, 61.4, 72.6 |

The medians of the flap are 15% and 18% longer, which is what protocol 17 cost. The bursts' medians are a third higher, but they follow the waits for the host, and these runs cannot tell a cost from that.
So the published figures stay those of the quieter runs.
