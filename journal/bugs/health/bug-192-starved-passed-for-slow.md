# Bug 192: a starved node passed for slow

**How it showed.** While [bug 136](bug-136-dead-among-starved.md) was measured, on virtual time. Five nodes were all throttled, and one was taken out as slow, against I15: in 6 runs of 800
after an outage that brought an election, and in 34 of 800 with pauses of up to 1.4 s.

**The cause.** A node's round trips are excused by its scheduling delay. A new leader took that for zero until the node had answered, but judged it by the others' reports. And a delay over 0.4 s counted as 0.4 s.

**The fix.** In neither case is the node found slow. None was in the same runs.

**The cost.** A node that is really slow is judged only once it has answered the new leader, and not for 2 s of its running time after a pause of 0.4 s.

**The test.** Two rows of `lossy_and_slow_nodes`, a table of the detector. It was not run on real processes.

**Wrong guesses.** A larger excuse, up to four times the delay, hardly helped after an election: the delay was zero.

**A second reader** looked, by reading, for a slow node that the excuse keeps for good. It would have to pause for 0.4 s again and again, and among nodes that do not, it is then taken out as silent.
The fix was part of that reader's [runs for bug 136](bug-136-dead-among-starved.md#the-second-fix).

**Another reader** saw the table fail without either half, and made a node 100 ms late. It was out after 1.6 s, also across an election, and at once if it alone paused. If all five paused for 0.45 s it took 8.6 s,
and while all did so every 1.5 to 3 s it stayed in service for the 20 s of the run. That was not compared with the old code.
