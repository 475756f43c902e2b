# Open: bug 149, two targets of speed are missed

**How it shows.** [The targets](../docs/performance.md) say that Kestrel's 4M paths must be in within 6 s, and that the p99 around a node's death must be under 120 ms.
No session ends and no route is wrong, and the brief asks for neither. `testing/cases/slow_load.py` shows the first, and `kestrel-kill` prints the second.

| `load`, s | runs of each | `e0e26f4` | `c85a542` |
| --- | --- | --- | --- |
| 32 processors of an AMD EPYC, idle | 6 | 5.0 to 8.3, median 5.2 | 8.0 to 9.2, median 8.5 |
| 32 of an Intel Xeon, with other work on 8 of them | 3 | 6.8 to 7.3 | 6.9 to 7.3 |
| 24 of that Xeon | 2 | 7.4 and 7.6 | 6.9 and 7.2 |

The p99 around a death was 194 to 292 ms at both commits. [A later comparison](cost-of-the-fixes.md) gave much the same.

**Cause.** The load took 3.3 to 4.0 s before [the threads and pacing](reshaping.md#what-it-has-cost), and no profile of that showed one culprit.
On the EPYC the older commit has two kinds of run. In the fast ones the peers were sent 1,200 MB, and in the slow one 1,450 MB, so more best paths changed on the way.
The newer commit's runs there were all of the slow kind. We have not found which fix does that.

A node counts as dead after 160 ms of silence, and its sessions' changes wait for that. Whenever they are over a hundredth of those sampled, the second target is out of reach.

**What was tried.** Only the comparisons above. We meant to bisect the fixes on the Xeon, but there the two commits do not differ.

**Wrong guess.** That the fixes had made each route a half dearer. In runs of the same kind, both commits take about the same processor time.
