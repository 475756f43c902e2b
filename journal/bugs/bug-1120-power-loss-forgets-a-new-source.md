# Bug 1120: a loss of power forgot a new source

**Who found it.** A tester.

**How it showed.** A source of 0.5 s was not awaited.

**The cause.** The list is saved in the background, and rested 1 s after each save.

**The fix.** In part: additions are saved without the rest. About 0.35 s and the save remain. To close that, a new source's first input would have to wait for the disks.

**The test.** The case `power_loss_forgets_a_new_source`.

**The cost.** Up to ten saves a second while new sources come.

**The attempt.** The disks are the same whether or not a source came just before the loss of power. So either every restart waits for sources that no disk names, or a first route waits for the disks.
[The patch](../../experiments/first-route-waits-for-disks.patch) does the second. Each node tells the others what it has saved, and a new source's first route is not acknowledged until a majority has its address, or for a second at most.
With it the case passes at `AFTER_S=0`, three times of three. Ten new sources, on three nodes, in three turns:

| time to a client | without | with |
| --- | --- | --- |
| first route, median | 8, 6, 10 ms | 114, 100, 104 ms |
| first route, worst | 12, 11, 12 ms | 148, 151, 135 ms |
| second route, median | 3 ms | 3 ms |

**Why the rest is open.** The patch works, but is a new mechanism in the path of every session's input. It has not been tried in the simulator, which saves no list, in the latency scenarios, or with a node that rejoins.
A slow disk still leaves the bug. Without the patch, the route at stake is under half a second old, and returns with its source.
