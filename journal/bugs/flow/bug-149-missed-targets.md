# Open: bug 149, two targets of speed are missed

**How it shows.** [The targets](../../../docs/performance.md) say that Kestrel's 4M paths must be in within 6 s, and that the p99 around a node's death must be under 120 ms.
No session ends and no route is wrong, and the brief asks for neither. `testing/cases/slow_load.py` shows the first, and `kestrel-kill` prints the second.

| `load`, s | runs of each | `e0e26f4` | `c85a542` |
| --- | --- | --- | --- |
| 32 processors of an AMD EPYC, idle | 6 | 5.0 to 8.3, median 5.2 | 8.0 to 9.2, median 8.5 |
| 32 of an Intel Xeon, with other work on 8 of them | 3 | 6.8 to 7.3 | 6.9 to 7.3 |
| 24 of that Xeon | 2 | 7.4 and 7.6 | 6.9 and 7.2 |

The p99 around a death was 194 to 292 ms at both commits. [A later comparison](../../cost-of-the-fixes.md) gave much the same.

**Cause.** The load took 3.3 to 4.0 s before [the threads and pacing](../../reshaping.md#what-it-has-cost), and no profile of that showed one culprit.
On the EPYC the older commit has two kinds of run. In the fast ones the peers were sent 1,200 MB, and in the slow one 1,450 MB, so more best paths changed on the way.
The newer commit's runs there were all of the slow kind. We have not found which fix does that.

A node counts as dead after 160 ms of silence, and its sessions' changes wait for that. Whenever they are over a hundredth of those sampled, the second target is out of reach.

**What was tried.** We meant to bisect the fixes on the Xeon, but there the two commits do not differ. So we did it on the EPYC, with the `load` phase alone and each pair in turns.
A run counts as fast if the peers were sent less than 1,290 MB. The two commits of a row can be held against each other, but the rows cannot, as the host was busier in some.

| between them | runs of each | before: median, s, and fast runs | after |
| --- | --- | --- | --- |
| `306dcb1` and `34b41ef`: 30 commits | 4 | 7.4, 2 | 9.0, 0 |
| `306dcb1` and `bc8885f`: the window | 7 | 5.8, 5 | 6.0, 5 |
| `48c2016` and `8ec8062`: who pays for memory | 5 | 8.2, 3 | 7.2, 4 |
| `eac13fc` and `68eec6f`: the hash of slots | 7 | 7.2, 3 | 6.5, 4 |
| `65a2a26` and `bc58e3f`: a marker's trip | 5 | 7.8, 1 | 7.1, 0 |

That found no culprit. One commit gives both kinds of run, from 5.5 to 9.6 s, and these runs are too few to tell how a fix changes the odds. No fix was built.

**Wrong guesses.** That the fixes had made each route a half dearer. In runs of the same kind, both commits take about the same processor time.
That the smaller window, or the new hash of slots, had changed the order in which the feeds come in.

**What is still open, in short.** On one machine, Kestrel's 4M paths take 7 to 9 s to load, and the p99 around a node's death is 0.2 to 0.3 s. The targets are 6 s and 0.12 s.
