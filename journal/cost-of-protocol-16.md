# What the fixes of protocol 16 cost

`kestrel` ran on 32 cores, alternately at e2f66892 and 987079d6. Each cell has the seconds to converge, and the nodes' processor seconds. The first pair waited for the host's processors, by 50 s and 8 s.

| phase | before | after |
| --- | --- | --- |
| load | 6.33/88, 4.53/62, 4.97/71 | 5.14/74, 4.43/61, 4.56/64 |
| withdraw | 6.09/89, 5.51/79, 5.23/76 | 5.93/92, 5.50/85, 5.40/85 |
| announce | 5.65/78, 4.19/57, 4.08/57 | 4.82/78, 4.55/72, 4.57/75 |

So a flap's return takes about 30% more processor time and 10% longer, and its withdrawal 10% more processor time. Joins, bursts and memory did not change, and every run kept the promises.
No commit was timed alone. The likely causes are the remembered homes of [bug 903](bugs/export/bug-903-returned-prefix-is-missing.md) and the pacing of [bug 149](bugs/flow/bug-149-flood-outruns-export.md). A node's death and VPN routes were not timed.
