# An hour of faults

`chaos` runs seven nodes and 200 clients under 3,000 changes a second, and strikes one node at a time: a
power cut, a crash, a pause, a restart with a good, empty, old or corrupt disk, a drain, a partition, or
the loss of its peer-facing link. Three in ten are aimed at the leader. A fault lasts from 0.1 to 12 s, and the
next follows once the cluster has settled. Every client is judged every minute.

The machine was busy with builds and other tests meanwhile, at times with five times as much work as cores.
So the times below are those of a starved cluster.

| | first run | second run |
| --- | --- | --- |
| commit, seed | 7131836, 1 | 2af7001, 2 |
| minutes of faults | 60 | 54 |
| faults, not counting their repairs | 601 | 538 |
| advertisements checked | 834 million | 753 million |
| promises broken, sessions lost | 0, 0 | 0, 0 |
| each minute's longest takeover: median, worst | 0.53 s, 1.43 s | 0.82 s, 1.11 s |
| latest route | 1.66 s | 4.53 s |
| peak memory: half-way, after the faults, after the last `peel` | 113, 117, 133 MiB | 118, 118, 149 MiB |
| verdict | passed | failed: memory may grow only 1.2 times |

In one minute of the second run, a few isolated changes took 1.5 to 4.5 s while their neighbours were on
time. We have not found out why.

## Is the memory really flat?

`chaos` is a weak test of that: a node is restarted every minute or two, so a slow leak cannot show. `soak`
therefore runs the same churn for half an hour on four nodes, with faults that restart nothing.

It failed both times that it was run, at the two commits above. The peak went from 132 and 134 MiB half-way to 174 and
179 at the end, where 1.2 times was allowed. But at the end of the churn it was only 135 and 137. The rest came in the
four seconds of the closing `peel` steps, which withdraw most of the table at once. In a fresh cluster, that burst stays
under the peak of the first load, because the log has not yet filled its 32 MiB.

That left the slow rise. Sampled, the largest node held 118 MiB after four minutes, 129 after ten, 134 after twenty
and 136 after thirty. A leak should grow with the work done, so we ran a tenth of the table with over three times
the churn: the largest node stayed between 73 and 76 MiB from the second minute to the eighteenth. The rise belongs
to the table, then. Our guess is that churn gives prefixes attribute sets of their own, which they had shared.

So the test compares a burst with a steady state; at the end of the churn the two runs stood at 1.02 and 1.03
times. We first dropped the `peel` steps from `soak`, but that also dropped its check of the losing paths, so
they are back. The second `chaos` failed in the same way: flat through the faults, and 31 MiB more in the closing `peel`.

Both checks are unchanged. [The burst now needs less memory](memory.md), and at commit 5623545 `soak` passed, on a quiet machine
with 8 cores: 103 MiB half-way, 108 at the end of the churn and 121 after the last `peel`. That is 1.17 times, so there is little slack.

`chaos` passed at that commit too, on such a machine: 598 faults in the hour, 834 million advertisements checked, and no session
lost. Each minute's longest takeover was 0.51 s in the median and 0.95 s at worst, and the latest route took 1.57 s. Memory
peaked at 89 MiB half-way, 92 after the faults and 106 after the last `peel`, which only just passes.

Both passed again at 30cd978. `soak` held 104 MiB half-way and 119 at the end, and `chaos` 88 and 105, again just inside
its limit. It had 597 faults and lost no session. Each minute's longest takeover was 0.51 s in the median, but **1.59 s at worst**,
and over 1.45 s in at least six minutes. The worst, which is the one that we looked at, followed the cut of a link to the peers. The latest route took 1.60 s.
